#include "device/server/roster.h"

#include <sys/socket.h>

#include <algorithm>

namespace tenure::server {

Roster::Entry::Entry(Roster& roster, const Identity& who, const Fd& socket)
    : roster_(roster), who_(who), socket_(socket.get()) {
  const MutexLock lock(roster.mutex_);
  Entries& own = roster.accounts_[Account::of(who)];
  own.push_back(this);
  ++roster.count_;
  if (own.size() > roster.most_each_) {
    roster.evict_from(own);
  } else if (roster.count_ > roster.most_) {
    const auto size = [](const auto& account) { return account.second.size(); };
    roster.evict_from(std::ranges::max_element(roster.accounts_, {}, size)->second);
  }
}

Roster::Entry::~Entry() {
  const MutexLock lock(roster_.mutex_);
  roster_.count_ -= std::erase(roster_.accounts_[Account::of(who_)], this);
}

uint64_t Roster::evictions() const {
  const MutexLock lock(mutex_);
  return evictions_;
}

// A worker needs one connection for each purpose. So the victim is of the slot and purpose that has the most,
// and among those the one that was superseded first. Its lane sees the shutdown and drops it.
void Roster::evict_from(Entries& entries) {
  const auto use_of = [](const Entry* entry) { return std::pair(entry->who_.slot, entry->who_.purpose); };
  std::map<std::pair<Slot, Purpose>, int> uses;
  for (const Entry* entry : entries) ++uses[use_of(entry)];
  const auto victim = std::ranges::min_element(entries, {}, [&](const Entry* entry) {
    return std::tuple(-uses[use_of(entry)], entry->who_.incarnation, entry->who_.epoch);
  });
  shutdown((*victim)->socket_, SHUT_RDWR);
  entries.erase(victim);
  --count_;
  ++evictions_;
}

}  // namespace tenure::server
