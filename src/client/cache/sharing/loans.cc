#include "client/cache/sharing/loans.h"

namespace tenure::cache {

bool Loans::lend(const Index& index, EntryRef value) {
  const MutexLock lock(mutex_);
  const uint64_t word = index.entry(value.id()).state;
  if (!value.is_current(word) || !state::is_visible(word)) return false;
  ++counts_[value.id()];
  return true;
}

void Loans::take_back(std::span<const EntryId> values) {
  const MutexLock lock(mutex_);
  for (const EntryId value : values) {
    if (--counts_[value] > 0) continue;
    counts_.erase(value);
    wanted_.erase(value);
  }
}

void Loans::on_want(std::function<void()> wake) {
  const MutexLock lock(mutex_);
  wake_ = std::move(wake);
}

std::set<EntryId> Loans::wanted() const {
  const MutexLock lock(mutex_);
  return wanted_;
}

std::vector<KeyHash> Loans::take_departed(size_t most) {
  const MutexLock lock(mutex_);
  const auto first = departed_.end() - static_cast<ptrdiff_t>(std::min(most, departed_.size()));
  std::vector<KeyHash> taken(first, departed_.end());
  departed_.erase(first, departed_.end());
  return taken;
}

bool Loans::is_lent(EntryId value, bool wants) {
  const MutexLock lock(mutex_);
  if (!counts_.contains(value)) return false;
  if (wants && wanted_.insert(value).second && wake_) wake_();
  return true;
}

void Loans::note_departure(const KeyHash& hash) {
  constexpr size_t kMostKept = 1 << 20;  // askers clear the rest
  const MutexLock lock(mutex_);
  if (departed_.size() < kMostKept) departed_.push_back(hash);
}

}  // namespace tenure::cache
