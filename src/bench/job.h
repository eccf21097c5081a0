// All that a worker process needs to know. The conductor writes it to a file.
#pragma once

#include "bench/workload.h"

namespace tenure::bench {

enum class Target : uint8_t { kTenure, kValkey, kEcho, kNoop };

struct Job {
  Workload workload;  // a trace's requests: this worker's only
  uint32_t worker = 0;
  Target target{};
  std::string dir;      // the cluster's folder
  std::string address;  // of Valkey
  std::string board;    // Board::path()
  std::string ledger;   // Ledger::path()
  std::vector<BlockCount> device_blocks;
  BlockCount reserve = 0;  // Options::reserve
};

void save_job(const std::filesystem::path& file, const Job& job);
Job load_job(const std::filesystem::path& file);

}  // namespace tenure::bench
