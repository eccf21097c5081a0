// All that a worker process needs to know. The coordinator writes it to a file.
#pragma once

#include "bench/workload.h"

namespace tenure::bench {

enum class Target : uint8_t { kTenure, kValkey, kEcho, kNoop, kCopy, kSockets };

inline constexpr BlockCount kAutoReserve = std::numeric_limits<BlockCount>::max();

struct WorkerJob {
  Workload workload;  // a trace's requests: this worker's only
  uint32_t worker = 0;
  Target target{};
  std::string dir;      // the cluster's folder
  std::string address;  // of Valkey, or of the bare sockets' server
  std::string board;    // Board::path()
  std::string ledger;   // HolderLedger::path()
  std::vector<BlockCount> device_blocks;
  BlockCount reserve = 0;  // from RunOptions, as are the next two
  bool encrypt = false;
  unsigned stripes = 1;
  std::string contents;   // Contents::path()
  bool deployed = false;  // no coordinator tells of the devices' faults

  // Its target grants every claim, and keeps no table.
  bool pretends() const { return target == Target::kEcho || target == Target::kNoop; }
};

void save_job(const std::filesystem::path& file, const WorkerJob& job);
WorkerJob load_job(const std::filesystem::path& file);

}  // namespace tenure::bench
