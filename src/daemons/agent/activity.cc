#include "daemons/agent/activity.h"

#include <absl/strings/str_split.h>

namespace tenure::agent {
namespace {

// The keeper can tell of evictions a moment before any user has named their namespace.
constexpr Duration kNameComesWithin = 10s;

std::optional<CacheCount> parse_name(const std::string& text) {
  if (!text.starts_with(kCacheCountPrefix)) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(text, absl::MaxSplits(':', 3));
  const size_t event = std::ranges::find(kCacheEvents, fields[1]) - kCacheEvents.begin();
  if (fields.size() < 4 || event == kCacheEvents.size()) return std::nullopt;
  return CacheCount{event, fields[2], fields[3]};
}

}  // namespace

Activity::Activity(const State& state) {
  for (const auto& [slot, member] : state.members) seen_[member.use].inherited = true;
  space_named(std::string(kDefaultNamespace));
}

// Answers to overlapping questions may come here out of order.
uint64_t Activity::Seen::rise(const std::string& name, uint64_t count) {
  uint64_t& last = counts[name];
  const uint64_t more = count - std::min(count, last);
  last += more;
  return inherited ? 0 : more;
}

void Activity::take(Seen& seen, const Json& answer) {
  try {
    const std::vector<uint64_t> busy = answer.value("busy_by_device", std::vector<uint64_t>());
    for (const auto& [name, count] : answer.at("counts").get<std::map<std::string, uint64_t>>()) {
      if (std::optional<CacheCount> parsed = parse_name(name))
        unfiled_.emplace_back(std::move(*parsed)).rise = seen.rise(name, count);
    }
    for (size_t device = 0; device < std::min<size_t>(busy.size(), kMaxDevices); ++device) {
      if (busy[device] > 0) busy_[device] += seen.rise(std::to_string(device), busy[device]);
    }
    seen.inherited = false;
  } catch (const Json::exception&) {  // `tenure_worker_up` shows it
  }
}

void Activity::file_counts(Instant now) {
  std::vector<CacheCount> counts = std::exchange(unfiled_, {});
  for (const CacheCount& count : counts) {
    if (!count.id.empty() && !count.name.empty()) names_[count.id] = count.name;
  }
  for (CacheCount& count : counts) {
    count.came_at = std::min(count.came_at, now);
    if (count.name.empty() && !names_.contains(count.id) && now < count.came_at + kNameComesWithin) {
      if (count.rise > 0) unfiled_.push_back(std::move(count));
      continue;
    }
    if (count.name.empty()) count.name = names_.contains(count.id) ? names_.at(count.id) : kOtherNamespaces;
    // The keeper's counts outlive their namespace, and must not keep its place.
    if (count.rise > 0 || count.event <= raw(CacheEvent::kFailed))
      space_named(count.name).counts[count.event] += count.rise;
  }
  std::erase_if(names_, [this](const auto& name) { return !spaces_.contains(name.second); });
}

void Activity::add_first(Use use, const Json& answer, Instant now) {
  const auto seen = seen_.find(use);
  if (seen == seen_.end() || !seen->second.inherited) return;
  take(seen->second, answer);
  file_counts(now);
}

void Activity::add_last(Use use, const Json& answer, Instant now) {
  take(seen_[use], answer);
  file_counts(now);
  // An earlier answer may yet be added, and must not count again.
  left_.push_back(use);
  if (left_.size() <= kMaxSlots) return;
  seen_.erase(left_.front());
  left_.pop_front();
}

void Activity::add(const std::map<Use, const Json*>& answers, const State& state, Instant now) {
  ++round_;
  for (const auto& [slot, member] : state.members) {
    Seen& seen = seen_[member.use];
    seen.round = round_;
    if (answers.contains(member.use)) take(seen, *answers.at(member.use));
  }
  std::erase_if(seen_, [this](const auto& seen) { return seen.second.round + 1 < round_; });
  file_counts(now);
  if (spaces_.size() >= kMostCountedNamespaces)
    std::erase_if(spaces_, [this](const auto& space) { return space.second.round != round_; });
}

Activity::Space& Activity::space_named(const std::string& name) {
  const bool has_place = spaces_.size() < kMostCountedNamespaces || spaces_.contains(name);
  Space& space = spaces_[has_place ? name : std::string(kOtherNamespaces)];
  space.round = round_;
  return space;
}

Json Activity::totals() const {
  Json cache = Json::object();
  for (const auto& [name, space] : spaces_) {
    for (size_t event = 0; event < kCacheEvents.size(); ++event)
      cache[name][std::string(kCacheEvents[event])] = space.counts[event];
  }
  return {{"cache", std::move(cache)}, {"busy", busy_}};
}

}  // namespace tenure::agent
