// The rule by which the members keep to a namespace's limit and floor. Each applies it to the same stakes.
// The coldest members shed what exceeds the limit, and all lend what exceeds the floor.
#pragma once

#include <optional>
#include <span>

#include "core/protocol/namespace_rules.h"

namespace tenure::cache {

Stake stake_of(uint64_t bytes, Duration idle);

struct Stakeholder {
  static Stakeholder of(Head head, Stake stake, Duration since, bool is_live);

  Head head{};
  uint64_t bytes = 0;
  Duration idle{};
  bool is_live = true;  // nobody grows into another's stake, but nobody evicts for it either
};

struct StakeAdvice {
  uint64_t room = 0;                  // that the others leave of the limit
  uint64_t step = 0;                  // so much for each member is within the limit's tolerance
  bool is_passed = false;             // the limit, by the live members
  uint64_t sheds = 0;                 // bytes, for that
  Duration horizon{};                 // of those that it sheds
  uint64_t swaps_above = UINT64_MAX;  // so many bytes: its sets may then evict what is older than the horizon
  uint64_t kept = 0;                  // of the floor: up to so many, the namespace's values go last
  bool lends = false;                 // the live members hold more than the floor
  std::optional<Head> colder;         // which should shed, and may not know
};

StakeAdvice advise(const NamespaceRules& rules, const Stakeholder& own, std::span<const Stakeholder> others);

}  // namespace tenure::cache
