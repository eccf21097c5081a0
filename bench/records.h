// What one machine's hosts saw, as a file, and the merging of such files into one result.
// docs/formats/bench-records.md describes the file.
#pragma once

#include "bench/coordinator.h"

namespace tenure::bench {

void save_records(const std::filesystem::path& file, const Workload& workload, Target target,
                  const Part& part, const Results& results, const HolderLedger& ledger);

// The faults were the operator's, who says whom they hit.
struct Harm {
  std::vector<Head> hosts;
  std::vector<DeviceIndex> wiped;
};

// What the pool says at the end.
struct PoolView {
  std::vector<std::vector<HeadRecord>> heads;  // by device and head
  std::vector<Owner> table;
};

PoolView view_pool(const cluster::Config& config);

// `view` reads the pool, if the records are of the tenure target. While the table differs from them it is
// called again, until a reading has begun after `patience`.
Results merge_records(const Workload& workload, std::span<const std::filesystem::path> files,
                      const Harm& harm, const std::function<const PoolView&()>& view, Duration patience = 0s);

}  // namespace tenure::bench
