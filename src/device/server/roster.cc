#include "device/server/roster.h"

#include <sys/socket.h>

#include <algorithm>

namespace tenure::server {
namespace {

// How many connections of that slot and purpose it may take to beat, poll, fence and sweep.
int vital(const Identity& who) {
  constexpr int kAgentsWatches = 3;  // for beats, for commands, and its pacemaker's
  if (who.role == Role::kManager) return INT16_MAX;
  if (who.purpose == Purpose::kWatch) return who.role == Role::kAgent ? kAgentsWatches : 1;
  return who.role == Role::kAgent && who.purpose == Purpose::kBulk ? 1 : 0;
}

}  // namespace

Roster::Entry::Entry(Roster& roster, const Identity& who, const Fd& socket)
    : roster_(roster), who_(who), socket_(socket.get()) {
  const MutexLock lock(roster.mutex_);
  Holder& own = roster.accounts_[Account::of(who)];
  own.entries.push_back(this);
  own.spare += ++own.uses[use()] > vital(who) ? 1 : 0;
  ++roster.count_;
  if (own.entries.size() > roster.most_each_) {
    roster.evict_from(own);
  } else if (roster.count_ > roster.most_) {
    roster.full_at_ = Instant::clock::now();
    const auto spare = [](const auto& account) { return account.second.spare; };
    Holder& greediest = std::ranges::max_element(roster.accounts_, {}, spare)->second;
    if (greediest.spare > 0) roster.evict_from(greediest);
  }
}

Roster::Entry::~Entry() {
  const MutexLock lock(roster_.mutex_);
  roster_.remove(roster_.accounts_[Account::of(who_)], this);
}

bool Roster::has_worker(Head head, Incarnation incarnation) const {
  const MutexLock lock(mutex_);
  const auto own = accounts_.find(Account::of({.head = head, .role = Role::kWorker}));
  return own != accounts_.end() && std::ranges::any_of(own->second.entries, [&](const Entry* entry) {
           return entry->who_.incarnation == incarnation;
         });
}

bool Roster::has_room_for_extra(const Identity& who) const {
  const MutexLock lock(mutex_);
  const auto own = accounts_.find(Account::of(who));
  return count_ < most_ / 2 && (own == accounts_.end() || own->second.entries.size() < most_each_ / 2);
}

uint64_t Roster::evictions() const {
  const MutexLock lock(mutex_);
  return evictions_;
}

bool Roster::was_full_within(Duration time) const {
  const MutexLock lock(mutex_);
  return full_at_ > Instant::clock::now() - time;
}

void Roster::remove(Holder& holder, const Entry* entry) {
  if (std::erase(holder.entries, entry) == 0) return;
  holder.spare -= holder.uses[entry->use()]-- > vital(entry->who_) ? 1 : 0;
  --count_;
}

// The victim is of the slot and purpose that has the most to spare, and among those the one that was
// superseded first. Its lane sees the shutdown and drops it.
void Roster::evict_from(Holder& holder) {
  const Entry* victim = std::ranges::min(holder.entries, {}, [&](const Entry* entry) {
    return std::tuple(vital(entry->who_) - holder.uses[entry->use()], entry->who_.incarnation,
                      entry->who_.epoch);
  });
  shutdown(victim->socket_, SHUT_RDWR);
  remove(holder, victim);
  ++evictions_;
}

}  // namespace tenure::server
