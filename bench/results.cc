#include "bench/results.h"

#include <set>

namespace tenure::bench {

void add_each(std::vector<BlockCount>& sums, std::span<const BlockCount> blocks) {
  sums.resize(std::max(sums.size(), blocks.size()));
  for (size_t index = 0; index < blocks.size(); ++index) sums[index] += blocks[index];
}

PhaseResult& PhaseResult::operator+=(const PhaseResult& other) {
  tally += other.tally;
  kinds.resize(other.kinds.size());
  for (size_t kind = 0; kind < kinds.size(); ++kind) kinds[kind] += other.kinds[kind];
  worst_host_p99_us = std::max(worst_host_p99_us, other.worst_host_p99_us);
  held_at_end += other.held_at_end;
  cpu_nanoseconds += other.cpu_nanoseconds;
  add_each(held_by_host, other.held_by_host);
  reserved_block_seconds += other.reserved_block_seconds;
  add_each(good_bytes_by_host, other.good_bytes_by_host);
  worst_host_missed_share = std::max(worst_host_missed_share, other.worst_host_missed_share);
  hosts.insert(hosts.end(), other.hosts.begin(), other.hosts.end());
  return *this;
}

uint64_t Results::violations() const {
  return breaches.double_holds + breaches.fenced_writes + breaches.claims_taken +
         checks[Check::kStampsChanged] + checks[Check::kFreshNotZero] + (audit ? audit->violations : 0);
}

uint64_t Results::healthy_hosts_fenced() const {
  std::set<Head> heads;
  for (const HostFence& fence : fences) {
    if (fence.healthy) heads.insert(fence.head);
  }
  return heads.size();
}

bool Results::promises_held() const {
  return violations() == 0 && leaked_blocks == 0 && healthy_hosts_fenced() == 0 && problems.empty() &&
         std::ranges::none_of(fences, &HostFence::overdue);
}

}  // namespace tenure::bench
