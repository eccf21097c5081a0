#include "ledger.h"

#include <algorithm>
#include <set>

namespace tenure::sim {
namespace {

using Entry = Ledger::Entry;

// What a call had sent when it gave up may take effect this long after the last fault.
constexpr Duration kLateEffects = 2s;
constexpr Duration kExpiresEarly = 25ms;

std::string describe(const Entry& entry) {
  constexpr std::array kVerbs{"set", "get", "exists", "delete", "clear", "stats", "prying", "claim"};
  std::string text =
      fmt::format("host {}'s {} of n{}", raw(entry.host), kVerbs.at(raw(entry.verb)), entry.space);
  if (entry.verb < Verb::kClear) text += fmt::format("/k{}", entry.item.key);
  if (entry.item.value != kGarbled) text += fmt::format(" (v{})", raw(entry.item.value));
  return fmt::format("{} at {:.6f}", text, in_seconds(entry.began));
}

// Whether that call promises that the value of `set` is gone. A shared set leaves other hosts' copies.
bool erases(const Entry& change, const Entry& set) {
  const bool is_final = change.verb != Verb::kSet || !is_shared(change.space);
  return is_final && change.item.answer != Answer::kNone && set.ended < change.began;
}

}  // namespace

Ledger::Entries Ledger::begin(Head host, const Service& user, Call& call) {
  Entries entries;
  for (Item& item : call.items()) {
    if (call.verb == Verb::kSet) item.value = SetId{entries_.size() + 1};
    Entry& entry = entries_.emplace_back(call.verb, host, &user, call.space, item, scheduler_.now());
    if (call.verb == Verb::kSet || call.verb == Verb::kDelete)
      by_key_[{space_of(entry), item.key}].push_back(&entry);
    if (call.verb == Verb::kClear) clears_[space_of(entry)].push_back(&entry);
    entries.push_back(&entry);
  }
  scheduler_.trace("{} begins, with {} keys", describe(*entries[0]), entries.size());
  return entries;
}

void Ledger::end(const Entries& entries, const Call& answered) {
  for (size_t at = 0; Entry * entry : entries) {
    entry->item = answered.items()[at++];
    entry->ended = scheduler_.now();
    const Answer answer = entry->item.answer;
    scheduler_.mix(bytes_of(answer));
    scheduler_.trace("{}: {}", describe(*entry), std::array{"None", "False", "True"}.at(raw(answer)));
    if (entry->verb == Verb::kPry) {
      if (answer == Answer::kTrue)
        scheduler_.fail("exposed: host {} holds another's private bytes", raw(entry->host));
    } else if (entry->verb == Verb::kGet && answer == Answer::kTrue) {
      judge_hit(*entry);
    } else if (entry->verb == Verb::kGet || entry->verb == Verb::kExists) {
      answer == Answer::kTrue ? judge_presence(*entry) : judge_miss(*entry);
    } else if (answer == Answer::kNone || (entry->verb == Verb::kSet && answer == Answer::kFalse)) {
      judge_failure(*entry);
    } else if (entry->verb < Verb::kStats) {
      scheduler_.count(entry->verb == Verb::kSet     ? "sets"
                       : entry->verb == Verb::kClear ? "clears"
                                                     : "deletes");
    }
  }
}

void Ledger::abandon(const Entries& entries) {
  for (Entry* entry : entries) entry->ended = scheduler_.now();
  scheduler_.count("calls cut short by a kill", entries.empty() ? 0 : 1);
}

Ledger::Event& Ledger::note(unsigned excuses, std::optional<Head> host) {
  return events_.emplace_back(excuses, host, scheduler_.now());
}

Time Ledger::calm_at() const {
  Time calm{};
  for (const Event& event : events_) calm = std::max(calm, event.ended);
  return calm;
}

bool Ledger::is_undisturbed(const Event& drain, size_t hosts) const {
  std::set<std::optional<Head>> leavers;
  for (const Event& event : events_) {
    if (event.ended < drain.began) continue;
    if ((event.excuses & kFailedShared) != 0) return false;
    if ((event.excuses & kMovedShared) != 0) leavers.insert(event.host);
  }
  return has_room_ && leavers.size() < hosts;
}

Ledger::Entries Ledger::changes_to(const Entry& read) const {
  Entries changes;
  if (const auto found = by_key_.find({space_of(read), read.item.key}); found != by_key_.end())
    changes = found->second;
  if (const auto found = clears_.find(space_of(read)); found != clears_.end())
    changes.insert(changes.end(), found->second.begin(), found->second.end());
  return changes;
}

Time Ledger::in_effect_until(const Entry& change) const {
  Time until = change.ended;
  if (change.item.answer != Answer::kNone || !is_shared(change.space)) return until;
  for (const Event& event : events_) {
    if (event.began <= until) until = std::max(until, event.ended);
  }
  return until == Time::max() ? until : until + kLateEffects;
}

// Its failure or its miss.
bool Ledger::is_excused(const Entry& entry) const {
  unsigned excuses = is_shared(entry.space) ? kFailedShared : kFailedPrivate;
  if (entry.verb == Verb::kSet || entry.verb == Verb::kStats) {
    excuses = kFailedSets;
  } else if (is_shared(entry.space) && (entry.verb == Verb::kDelete || entry.verb == Verb::kClear)) {
    excuses |= kUnsureErases;
  }
  return std::ranges::any_of(events_, [&](const Event& event) {
    const bool is_near = (excuses & kFailedShared) != 0 || event.host.value_or(entry.host) == entry.host;
    return (event.excuses & excuses) != 0 && event.began <= entry.ended && entry.began <= event.ended &&
           is_near && (event.user == nullptr || event.user == entry.user);
  });
}

// A set hides the earlier value only as its own appears, unless it fails.
bool Ledger::leaves_a_value(const Entry& change) const {
  if (change.verb != Verb::kSet || !has_room_) return false;
  return change.item.answer == Answer::kTrue || (change.ended == Time::max() && !is_excused(change));
}

bool Ledger::may_be_lost(const Entry& set, Time by) const {
  const auto befell = [&](const Event& event, Excuse excuse, Time until) {
    return (event.excuses & excuse) != 0 && set.began <= event.ended && event.began <= until;
  };
  return std::ranges::any_of(events_, [&](const Event& loss) {
    if (!befell(loss, is_shared(set.space) ? kLostShared : kLostPrivate, by)) return false;
    const auto moved_it = [&](const Event& move) {
      return move.host == set.host && befell(move, kMovedShared, loss.ended);
    };
    return loss.host.value_or(set.host) == set.host ||
           (is_shared(set.space) && std::ranges::any_of(events_, moved_it));
  });
}

bool Ledger::has_expired(const Entry& set, Time by) const {
  return greatest_ages_.contains(set.space) && by - greatest_ages_.at(set.space) > set.ended;
}

// An heir takes a value for older by up to the time of the hand-over.
bool Ledger::may_have_expired(const Entry& set, Time by) const {
  if (!greatest_ages_.contains(set.space)) return false;
  Duration early = kExpiresEarly;
  for (const Event& move : events_) {
    if ((move.excuses & kMovedShared) != 0 && set.began <= move.ended && move.began <= by)
      early += std::min(move.ended, by) - move.began;
  }
  return by + early > set.began + greatest_ages_.at(set.space);
}

void Ledger::judge_hit(const Entry& get) {
  const uint64_t id = raw(get.item.value);
  if (get.item.value == kGarbled || id > entries_.size() || entries_[id - 1].verb != Verb::kSet)
    return scheduler_.fail("garbled: {} got bytes that nobody set", describe(get));
  Entry& set = entries_[id - 1];
  set.seen = get.began;
  if (space_of(set) != space_of(get) || set.item.key != get.item.key)
    return scheduler_.fail("foreign: {} got the value of {}", describe(get), describe(set));
  for (const Entry* change : changes_to(get)) {
    if (erases(*change, set) && change->ended < get.began) {
      return scheduler_.fail("stale: {} got the value of {}, after {}", describe(get), describe(set),
                             describe(*change));
    }
  }
  if (has_expired(set, get.began))
    return scheduler_.fail("expired: {} got the value of {}", describe(get), describe(set));
  if (set.missed && *set.missed < get.began) {
    scheduler_.fail("hidden: the value of {} missed at {:.6f} with no cause, and is still there",
                    describe(set), in_seconds(*set.missed));
  }
  scheduler_.count(set.host == get.host ? "hits of the host's own sets" : "hits of other hosts' sets");
}

void Ledger::judge_presence(const Entry& read) {
  const Entries changes = changes_to(read);
  const auto may_stand = [&](const Entry* set) {
    return set->verb == Verb::kSet && !has_expired(*set, read.began) &&
           std::ranges::none_of(changes, [&](const Entry* change) {
             return erases(*change, *set) && change->ended < read.began;
           });
  };
  if (std::ranges::none_of(changes, may_stand))
    scheduler_.fail("stale: {} found a value, and none is left", describe(read));
}

// The last set that succeeded is owed, unless something may have erased its value.
void Ledger::judge_miss(const Entry& read) {
  const Entries changes = changes_to(read);
  Entry* last = nullptr;
  for (Entry* change : changes) {
    if (change->verb == Verb::kSet && change->item.answer == Answer::kTrue && change->ended < read.began)
      last = change;
  }
  if (last == nullptr || last->missed || !last->is_owed) return;
  Entry& set = *last;
  const auto may_have_erased = [&](const Entry* other) {
    return other != &set && in_effect_until(*other) >= set.began &&
           (!leaves_a_value(*other) || may_be_lost(*other, read.ended));
  };
  if (std::ranges::any_of(changes, may_have_erased)) return;
  if (may_have_expired(set, read.ended)) return scheduler_.count("misses of values that may have expired");
  if (may_be_lost(set, read.ended)) return scheduler_.count("misses of values that a fault may have taken");
  if (is_excused(read)) return scheduler_.count("misses during a fault");
  scheduler_.trace("the value of {} is missing", describe(set));
  set.missed = read.ended;
  missing_.push_back(&set);
}

void Ledger::judge_failure(const Entry& change) {
  if (is_excused(change)) return scheduler_.count("calls that failed during a fault");
  if (change.verb == Verb::kSet && !has_room_) return scheduler_.count("sets that failed in a full pool");
  scheduler_.fail("refused: {} failed with no cause", describe(change));
}

void Ledger::balance(Time census_began) {
  if (scheduler_.failed()) return;
  scheduler_.trace("{} values went missing, and {} were counted", missing_.size(), counted_);
  scheduler_.count("values that were counted as evicted or dropped", missing_.size());
  if (missing_.size() > counted_) {
    scheduler_.fail(
        "lost: {} values are missing with no cause, and {} were counted. One is that of {}, at {:.6f}",
        missing_.size(), counted_, describe(*missing_[0]), in_seconds(*missing_[0]->missed));
  }
  // Another host's copy may have hidden that a value was among those counted.
  for (Entry& set : entries_) set.is_owed &= counted_ == 0 || set.seen >= census_began;
  missing_.clear();
  counted_ = 0;
}

}  // namespace tenure::sim
