#include "tools/audit/reclaims.h"

#include <algorithm>

namespace tenure::audit {
namespace {

// Stamps come out of a file, so any two may turn up.
Duration between(DeviceTime from, DeviceTime to) {
  return from < DeviceTime{} || to < from ? Duration{} : to - from;
}

}  // namespace

void Reclaims::add(Head head, Incarnation incarnation, BlockCount blocks, DeviceTime now) {
  if (blocks == 0) return;
  const Duration due = clock_ + std::min(between(counted_until_, now), kLongestSilence) + kLimit;
  debts_[{head, Owner::low_bits(incarnation)}] = {head, incarnation, blocks, now, due};
  next_due_ = std::min(next_due_, due);
}

Duration Reclaims::freed(Owner from, BlockCount blocks, DeviceTime now) {
  const auto found = debts_.find({from.head(), from.incarnation_bits()});
  if (found == debts_.end()) return {};
  Debt& debt = found->second;
  debt.blocks -= std::min(debt.blocks, blocks);
  if (debt.blocks != 0) return {};
  const Duration taken = between(debt.fenced_at, now);
  debts_.erase(found);
  return taken;
}

bool Reclaims::owes(Head head, Incarnation incarnation) const {
  return debts_.contains({head, Owner::low_bits(incarnation)});
}

BlockCount Reclaims::not_yet_due() const {
  BlockCount blocks = 0;
  for (const auto& [key, debt] : debts_) blocks += debt.due != Duration::max() ? debt.blocks : 0;
  return blocks;
}

std::vector<Reclaims::Debt> Reclaims::tick(DeviceTime now) {
  const Duration passed = between(std::exchange(counted_until_, now), now);
  if (is_in_use_) clock_ += std::min(passed, kLongestSilence);
  std::vector<Debt> overdue;
  if (clock_ <= next_due_) return overdue;
  next_due_ = Duration::max();
  for (auto& [key, debt] : debts_) {
    if (clock_ > debt.due) {
      overdue.push_back(debt);
      debt.due = Duration::max();
    }
    next_due_ = std::min(next_due_, debt.due);
  }
  std::ranges::sort(overdue, {}, &Debt::fenced_at);
  return overdue;
}

}  // namespace tenure::audit
