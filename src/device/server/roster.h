// Keeps the admitted connections within their limits.
//
// A new connection is never the one refused, because a rebooted host leaves dead ones behind that look alive
// for a minute. The account that is over its limit loses a connection, or else the one with the most that it
// does not need to beat, poll, fence or sweep. If none has any, the device goes over its limit.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/base/mutex.h"
#include "core/base/system.h"
#include "device/server/limits.h"

namespace tenure::server {

// Safe from any thread.
class Roster {
 public:
  // A connection's place. Destroy it before its socket is closed.
  class Entry {
   public:
    Entry(Roster& roster, const Identity& who, const Fd& socket);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

   private:
    friend class Roster;
    std::pair<Slot, Purpose> use() const { return {who_.slot, who_.purpose}; }

    Roster& roster_;
    const Identity who_;
    const int socket_;
  };

  Roster(size_t most_each, size_t most) : most_each_(most_each), most_(most) {}

  bool has_worker(Head head, Incarnation incarnation) const;
  // Whether it has room to spare for a connection that its client can do without.
  bool has_room_for_extra(const Identity& who) const;
  uint64_t evictions() const;
  bool was_full_within(Duration time) const;

 private:
  struct Holder {
    std::vector<const Entry*> entries;  // oldest first
    std::map<std::pair<Slot, Purpose>, int> uses;
    int spare = 0;
  };

  void remove(Holder& holder, const Entry* entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void evict_from(Holder& holder) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t most_each_;
  const size_t most_;
  mutable Mutex mutex_;
  std::map<Account, Holder> accounts_ ABSL_GUARDED_BY(mutex_);
  size_t count_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant full_at_ ABSL_GUARDED_BY(mutex_) = Instant::min();
  uint64_t evictions_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenure::server
