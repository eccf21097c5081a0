#include "client/cache/stake_rule.h"

#include <algorithm>

#include "core/protocol/fair_records.h"

namespace tenure::cache {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kCold = 0.9;  // this and the next are parts of the greatest age
constexpr double kNearlyCold = 0.8;
constexpr uint64_t kStepsInLimit = 64;  // for each member
// A member lends one part in so many of its part of a floor's surplus, and then looks again. With all of it,
// the quicker would lend a second time what the slower have evicted and not yet told.
constexpr uint64_t kLentAtOnce = 2;
constexpr uint64_t kMostIdleMs = uint64_t{1} << 40;

uint64_t part_of(uint64_t bytes, uint64_t own, uint64_t all) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * static_cast<double>(own) /
                               static_cast<double>(std::max({all, own, uint64_t{1}})));
}

}  // namespace

Stake stake_of(uint64_t bytes, Duration idle) {
  return {packed(bytes), packed(std::max<Duration>(idle, 0s) / 1ms)};
}

Stakeholder Stakeholder::of(Head head, Stake stake, Duration since, bool is_live) {
  const Duration idle = static_cast<int64_t>(std::min(unpacked(stake.idle), kMostIdleMs)) * 1ms;
  return {head, unpacked(stake.bytes), stake.bytes == 0 || !is_live ? 0s : idle + since, is_live};
}

StakeAdvice advise(const NamespaceRules& rules, const Stakeholder& own, std::span<const Stakeholder> others) {
  const auto coldest = std::ranges::max_element(others, {}, &Stakeholder::idle);
  const Duration others_oldest = others.empty() ? 0s : coldest->idle;
  const Seconds oldest = std::max(others_oldest, own.idle);
  uint64_t all = 0;
  uint64_t live = own.bytes;
  uint64_t cold = own.bytes;  // with those that might take themselves for cold
  for (const Stakeholder& other : others) {
    all += other.bytes;
    live += other.is_live ? other.bytes : 0;
    cold += other.is_live && other.idle >= kNearlyCold * oldest ? other.bytes : 0;
  }
  const uint64_t limit = rules.limit_bytes().value_or(UINT64_MAX);
  const uint64_t floor = rules.floor_bytes().value_or(0);
  const uint64_t excess = beyond(live, limit);
  StakeAdvice advice{.room = beyond(limit, all),
                     .step = std::max(limit / kStepsInLimit / (others.size() + 1), kBlockBytes),
                     .is_passed = excess > 0,
                     .horizon = std::chrono::duration_cast<Duration>(kNearlyCold * Seconds(others_oldest)),
                     // Below the floor, any member may grow into the rest of it.
                     .kept = live > floor ? own.bytes - part_of(live - floor, own.bytes, live) / kLentAtOnce
                                          : floor - (live - own.bytes),
                     .lends = floor > 0 && live > floor};
  if (own.idle < kCold * oldest) {
    if (excess > 0) advice.colder = coldest->head;
    return advice;
  }
  advice.swaps_above = beyond(limit, live - own.bytes);
  // Others may be shedding at the same moment.
  advice.sheds =
      std::min(own.bytes, std::max(std::min(excess, advice.step / 2), part_of(excess, own.bytes, cold)));
  return advice;
}

}  // namespace tenure::cache
