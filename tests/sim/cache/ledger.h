// Judges what the cache's users are told, from their calls and from what the scenario did. It knows nothing
// of the cache's insides.
//
// - A get returns a whole value that was set under its key, in its namespace, and not erased since.
// - A value that is missing needs a cause: a call that may have erased it, a fault that takes its holder's
//   values, or a place in the counts of evicted and dropped values. A fault that merely hides it will do only
//   while that lasts.
// - A set, delete or clear that fails needs a cause too.
#pragma once

#include <deque>

#include "../scheduler.h"
#include "call.h"

namespace tenure::sim {

// What an event of the scenario excuses, as bits.
enum Excuse : uint8_t {
  kFailedSets = 1,     // while it lasts
  kFailedPrivate = 2,  // likewise: misses, and deletes and clears that fail
  kFailedShared = 4,   // likewise, on every host
  kLostPrivate = 8,    // values that were set before its end
  kLostShared = 16,    // likewise
  kMovedShared = 32,   // to any other host
  kUnsureErases = 64,  // shared deletes and clears that fail, on every host
};
inline constexpr unsigned kOutage = kFailedSets | kFailedPrivate | kFailedShared;
inline constexpr unsigned kLoss = kOutage | kLostPrivate | kLostShared;

class Service;

class Ledger {
 public:
  struct Event {
    unsigned excuses = 0;
    std::optional<Head> host;  // or every one
    Time began{};
    Time ended = Time::max();
    const Service* user = nullptr;  // whose calls alone it excuses
  };
  // One item of a call.
  struct Entry {
    Verb verb{};
    Head host{};
    const Service* user = nullptr;
    unsigned space = 0;
    Item item;
    Time began{};
    Time ended = Time::max();
    Time seen{};  // a set's value, by a get
    bool is_owed = true;
    std::optional<Time> missed;  // a set's value, with no cause but perhaps a count
  };
  using Entries = std::vector<Entry*>;

  // In a pool that `has_room` for every value, nothing may be evicted, and no set refused for room.
  Ledger(Scheduler& scheduler, bool has_room) : scheduler_(scheduler), has_room_(has_room) {}

  // Gives a set's items their values.
  Entries begin(Head host, const Service& user, Call& call);
  void end(const Entries& entries, const Call& answered);
  void abandon(const Entries& entries);  // its process was killed

  void set_greatest_age(unsigned space, Duration age) { greatest_ages_[space] = age; }

  // The caller says when it ends.
  Event& note(unsigned excuses, std::optional<Head> host);
  Time calm_at() const;
  // Whether, until now, it has had room, a host that stays, and no fault in its way.
  bool is_undisturbed(const Event& drain, size_t hosts) const;

  void count_dropped(uint64_t values) { counted_ += values; }
  void count_evicted(uint64_t values) { counted_ += has_room_ ? 0 : values; }
  void lose_count_of_evictions() { count_evicted(UINT32_MAX); }
  // REQUIRES: since `census_began`, every key has been asked for and every count taken.
  void balance(Time census_began);

 private:
  using Space = std::pair<unsigned, Head>;  // a shared one is head 0's
  static Space space_of(const Entry& entry) {
    return {entry.space, is_shared(entry.space) ? Head{} : entry.host};
  }
  Entries changes_to(const Entry& read) const;
  Time in_effect_until(const Entry& change) const;
  bool is_excused(const Entry& entry) const;
  bool leaves_a_value(const Entry& change) const;
  bool may_be_lost(const Entry& set, Time by) const;
  bool has_expired(const Entry& set, Time by) const;
  bool may_have_expired(const Entry& set, Time by) const;
  void judge_hit(const Entry& get);
  void judge_presence(const Entry& read);
  void judge_miss(const Entry& read);
  void judge_failure(const Entry& change);

  Scheduler& scheduler_;
  const bool has_room_;
  std::deque<Entry> entries_;  // a set's place, from 1, is its SetId
  std::map<std::pair<Space, uint32_t>, Entries> by_key_;
  std::map<Space, Entries> clears_;
  std::deque<Event> events_;
  std::map<unsigned, Duration> greatest_ages_;  // by space
  Entries missing_;                             // since the last balance
  uint64_t counted_ = 0;
};

}  // namespace tenure::sim
