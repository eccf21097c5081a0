// What a run found, in a form that can be added to other machines' findings.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/ledger.h"
#include "bench/processes.h"
#include "core/protocol/records.h"

namespace tenure::bench {

// Adds each to the one at its index.
void add_each(std::vector<BlockCount>& sums, std::span<const BlockCount> blocks);

// One host's part of a phase. Times are in microseconds.
struct HostFigures {
  Head head{};
  uint64_t ops = 0;
  double claim_p50 = 0;
  double claim_p99 = 0;
  double written_p50 = 0;
  double written_p99 = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostFigures, head, ops, claim_p50, claim_p99, written_p50, written_p99)

struct PhaseResult {
  PhaseTally tally;
  std::vector<KindTally> kinds;
  double worst_host_p99_us = 0;
  BlockCount held_at_end = 0;
  Usage cpu_nanoseconds;
  std::vector<BlockCount> held_by_host;  // at the end
  double reserved_block_seconds = 0;
  std::vector<uint64_t> good_bytes_by_host;
  double worst_host_missed_share = 0;
  std::vector<HostFigures> hosts;  // a sum of phases has each host once for each

  PhaseResult& operator+=(const PhaseResult& other);
};

// One fence of one host, over all the devices.
struct HostFence {
  Head head{};
  FenceCause cause{};
  BlockCount blocks = 0;
  bool healthy = false;  // no fault explains it
  std::optional<Duration> fault_to_fence;
  std::optional<Duration> fence_to_free;  // none if that never came
  bool overdue = false;
};

struct AuditResult {
  uint64_t records = 0;
  uint64_t rejections = 0;
  uint64_t violations = 0;
  bool whole = true;  // it saw every record that reached a log
};

struct Sample {
  double seconds = 0;
  Usage private_bytes;
  uint64_t pool_bytes = 0;    // the devices' memory
  uint64_t disk_bytes = 0;    // their logs
  uint64_t buffer_bytes = 0;  // WorkerState::buffer_bytes, of all
};

struct Results {
  std::vector<PhaseResult> phases;
  std::vector<Histogram> seconds;  // claims, by the second in which they were due
  std::vector<BlockCount> held;    // as each second began, and then at the end
  double worst_host_p99_us = 0;    // over the whole run
  Counts<Check> checks;
  Breaches breaches;
  BlockCount leaked_blocks = 0;
  bool room_judged = true;
  std::vector<HostFence> fences;
  std::optional<AuditResult> audit;
  std::vector<Sample> samples;
  BlockCount reserve = 0;             // RunOptions::reserve
  BlockCount most_reserved = 0;       // in all reserves at once
  std::vector<std::string> problems;  // anything else that fails the run, and the audit's own words

  uint64_t violations() const;
  uint64_t healthy_hosts_fenced() const;
  bool promises_held() const;
};

}  // namespace tenure::bench
