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

std::vector<KeyHash> Loans::take_changed(size_t most) {
  const MutexLock lock(mutex_);
  const auto first = changed_.end() - static_cast<ptrdiff_t>(std::min(most, changed_.size()));
  std::vector<KeyHash> taken(first, changed_.end());
  changed_.erase(first, changed_.end());
  return taken;
}

std::vector<EntryId> Loans::lent() const {
  const MutexLock lock(mutex_);
  std::vector<EntryId> values;
  for (const auto& [value, count] : counts_) values.push_back(value);
  return values;
}

bool Loans::is_lent(EntryId value, bool wants) {
  const MutexLock lock(mutex_);
  if (!counts_.contains(value)) return false;
  if (wants && wanted_.insert(value).second && wake_) wake_();
  return true;
}

void Loans::note_change(const KeyHash& hash) {
  constexpr size_t kMostKept = 1 << 20;  // setters publish the rest, and askers report them
  const MutexLock lock(mutex_);
  if (changed_.size() < kMostKept) changed_.push_back(hash);
}

}  // namespace tenure::cache
