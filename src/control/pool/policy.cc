#include "control/pool/policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>

namespace tenure::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFileVersion = 1;
constexpr uint32_t kLastCounter = (1 << 24) - 1;
constexpr uint64_t kLastLeapTime = (uint64_t{1} << 40) - 1;
// Enough for managers of 0.3.0, which take the larger counter whatever the floors are.
constexpr uint32_t kCounterLeap = 256;

template <typename Settings, size_t kCount = 4>
using Fields = std::array<std::pair<const char*, Setting Settings::*>, kCount>;

constexpr Fields<PoolPolicy> kPoolFields{{{"silence_ms", &PoolPolicy::silence_ms},
                                          {"suspended_until", &PoolPolicy::suspended_until},
                                          {"counter_floor", &PoolPolicy::counter_floor},
                                          {"split", &PoolPolicy::split}}};
constexpr Fields<HeadPolicy> kHeadFields{{{"banned", &HeadPolicy::banned},
                                          {"key_floor", &HeadPolicy::key_floor},
                                          {"quota", &HeadPolicy::quota},
                                          {"fence", &HeadPolicy::fence}}};

constexpr Fields<DevicePolicy, 2> kDeviceFields{
    {{"duty", &DevicePolicy::duty}, {"suspended_until", &DevicePolicy::suspended_until}}};
constexpr Fields<Policy, 2> kDefaultFields{
    {{"default_quota", &Policy::default_quota}, {"draining", &Policy::draining}}};

using Rule = std::function<Setting(Setting ours, Setting theirs)>;

Setting larger(Setting ours, Setting theirs) { return std::max(ours, theirs); }

// Against an earlier founding. A setting with no counter only ever rises.
Setting ours_if_made(Setting ours, Setting theirs) {
  return ours.counter() != 0 ? ours : larger(ours, theirs);
}

// The same, for a copy that must be overwritten: a device's settings can only be raised.
Setting ours_on_top(Setting ours, Setting theirs) {
  if (ours.counter() == 0 || ours >= theirs || ours.value() == theirs.value()) return larger(ours, theirs);
  return {std::min(theirs.counter() + 1, kLastCounter), ours.author(), ours.value()};
}

template <typename Settings, size_t kCount>
void combine(Settings& ours, const Settings& theirs, const Fields<Settings, kCount>& fields,
             const Rule& rule) {
  for (const auto& [name, field] : fields) ours.*field = rule(ours.*field, theirs.*field);
}

void add_leaps(Leaps& ours, std::span<const Leap> theirs) {
  std::set<Leap, std::greater<>> all(ours.begin(), ours.end());
  all.insert(theirs.begin(), theirs.end());
  ours = {};
  std::copy_n(all.begin(), std::min(all.size(), ours.size()), ours.begin());
}

// The time of the leap that a setting has counted on from, or 0.
Leap::Time made_under(const Leaps& leaps, Setting setting) {
  std::pair<uint32_t, Leap::Time> nearest{};
  for (const Leap leap : leaps) {
    if (leap.floor() < setting.counter()) nearest = std::max(nearest, {leap.floor(), leap.time()});
  }
  return nearest.second;
}

void combine(Policy& ours, const Policy& theirs, const Rule& rule) {
  combine(ours, theirs, kDefaultFields, rule);
  combine(ours.pool, theirs.pool, kPoolFields, rule);
  for (size_t device = 0; device < kMaxDevices; ++device) {
    combine(ours.devices[device], theirs.devices[device], kDeviceFields, rule);
  }
  for (auto [head, settings] : theirs.heads) {
    if (theirs.founded != ours.founded) settings.fence = {};
    if (settings != HeadPolicy()) combine(ours.heads[head], settings, kHeadFields, rule);
  }
  add_leaps(ours.leaps, theirs.leaps);
  ours.pool_name = std::max(ours.pool_name, theirs.pool_name);
}

// Leaps that are made at the same time differ by less.
bool has_missed_a_leap(const Policy& policy, const Policy& of) {
  return policy.pool.counter_floor.counter() + kCounterLeap <= of.pool.counter_floor.counter();
}

Rule if_made_since(Setting floor, Rule rule) {
  return [floor, rule = std::move(rule)](Setting ours, Setting theirs) {
    return ours.counter() > floor.counter() ? rule(ours, theirs) : larger(ours, theirs);
  };
}

template <typename Settings, size_t kCount>
uint32_t highest_of(const Settings& settings, const Fields<Settings, kCount>& fields) {
  uint32_t highest = 0;
  for (const auto& [name, field] : fields) highest = std::max(highest, (settings.*field).counter());
  return highest;
}

template <typename Settings, size_t kCount>
void put(Json& object, const Settings& settings, const Fields<Settings, kCount>& fields) {
  for (const auto& [name, field] : fields) {
    if (const Setting setting = settings.*field; setting != Setting()) {
      object[name] = {
          {"counter", setting.counter()}, {"author", setting.author()}, {"value", setting.value()}};
    }
  }
}

uint64_t number_in(const Json& object, const char* name, uint64_t most) {
  const Json& number = object.at(name);
  if (!number.is_number_unsigned() || number.get<uint64_t>() > most) {
    throw std::runtime_error(fmt::format("\"{}\" must be a whole number from 0 to {}", name, most));
  }
  return number;
}

template <typename Settings, size_t kCount>
bool has(const Fields<Settings, kCount>& fields, std::string_view name) {
  return std::ranges::count(fields, name, [](const auto& field) { return std::string_view(field.first); }) !=
         0;
}

// A misspelt setting would be dropped without a word.
void refuse_other_keys(const Json& object, const std::function<bool(std::string_view)>& is_known) {
  for (const auto& entry : object.items()) {
    if (!is_known(entry.key())) throw std::runtime_error(fmt::format("\"{}\" is no setting", entry.key()));
  }
}

// Settings can only rise, so once a device had one of these, no deleting of the file would take it back.
void refuse_what_no_command_sets(const Policy& policy) {
  const auto require = [](bool holds, std::string_view rule) {
    if (!holds) throw std::runtime_error(std::string(rule));
  };
  const auto require_quota = [&](Setting quota) {
    require((quota.value() & ~HeadPolicy::kDrained) <= kMaxPoolBlocks + 1, "a quota is larger than 128 TiB");
  };
  const Duration silence = policy.pool.silence_ms.value() * 1ms;
  require(silence == 0s || silence == policy.pool.silence(),
          "\"silence_ms\" is not from 1 second to 24 hours");
  require(policy.pool.split.value() <= kMaxDevices, "\"split\" is more than a pool can have devices");
  require_quota(policy.default_quota);
  for (const auto& [head, settings] : policy.heads) {
    require_quota(settings.quota);
    require(settings.fence == Setting() || cause_of(settings.fence),
            "a \"fence\" has no cause as its author");
  }
  for (const DevicePolicy& device : policy.devices) {
    require(device.duty.value() <= raw(Duty::kRemoved), "a \"duty\" is not 0, 1 or 2");
  }
}

template <typename Settings, size_t kCount>
Settings take(const Json& object, const Fields<Settings, kCount>& fields) {
  Settings settings;
  for (const auto& [name, field] : fields) {
    if (!object.contains(name)) continue;
    const Json& entry = object.at(name);
    settings.*field = Setting(number_in(entry, "counter", kLastCounter), number_in(entry, "author", 15),
                              number_in(entry, "value", UINT32_MAX));
  }
  return settings;
}

}  // namespace

std::optional<FenceCause> cause_of(Setting fence) {
  const FenceCause cause{fence.author()};
  const bool is_ordered =
      cause == FenceCause::kOperator || cause == FenceCause::kReclaim || cause == FenceCause::kKeyRevoked;
  return is_ordered ? std::optional(cause) : std::nullopt;
}

std::optional<BlockCount> Policy::limit(Head head) const {
  const auto own = heads.find(head);
  if (own != heads.end() && own->second.limit()) return own->second.limit();
  return HeadPolicy{.quota = default_quota}.limit();
}

// A default also binds heads that have never attached, so that it holds from their first claim.
std::vector<Head> Policy::heads_concerned() const {
  std::vector<Head> concerned;
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (default_quota != Setting() || heads.contains(head)) concerned.push_back(head);
  }
  return concerned;
}

bool Policy::drains(size_t device) const {
  const Setting duty = devices[device].duty;
  return duty == Setting() ? (draining.value() >> device & 1) != 0 : duty.value() != raw(Duty::kServing);
}

DeviceTime Policy::suspension_end(size_t device) const {
  const Setting own = devices[device].suspended_until;
  return DeviceTime((own.counter() == pool.suspended_until.counter() ? own : pool.suspended_until).value() *
                    1s);
}

std::vector<DeviceIndex> Policy::unlisted(size_t listed) const {
  std::vector<DeviceIndex> lacking;
  for (size_t device = listed; device < std::min(pool.split.value(), kMaxDevices); ++device) {
    lacking.push_back(DeviceIndex{} + device);
  }
  return lacking;
}

void Policy::merge(const Policy& other) {
  if (other.founded > founded) return combine(*this, std::exchange(*this, other), ours_if_made);
  if (other.founded < founded) return combine(*this, other, ours_on_top);
  if (has_missed_a_leap(*this, other))
    return combine(*this, std::exchange(*this, other), if_made_since(other.pool.counter_floor, ours_if_made));
  combine(*this, other,
          has_missed_a_leap(other, *this) ? if_made_since(pool.counter_floor, ours_on_top) : larger);
}

// A floor that follows from another lies a whole leap above it.
void Policy::yield_to(const Policy& latest) {
  const Setting floor = latest.pool.counter_floor;
  const bool is_related =
      pool.counter_floor == floor || has_missed_a_leap(*this, latest) || has_missed_a_leap(latest, *this);
  if (founded != latest.founded || is_related) return;
  combine(*this, std::exchange(*this, latest), if_made_since(floor, ours_if_made));
}

void Policy::yield_to_later(const Policy& other, Leap::Time seen) {
  if (founded != other.founded || other.last_leap() <= seen) return;
  const Setting floor = pool.counter_floor;  // which only a merge may change
  combine(*this, other, [&](Setting ours, Setting theirs) {
    return made_under(other.leaps, theirs) > seen ? theirs : ours;
  });
  pool.counter_floor = floor;
}

// Only if it has a leap of its own. One that merely lacks ours may have come from a manager of 0.3.0.
void Policy::outrank_earlier(const Policy& other) {
  const auto is_known = [this](Leap leap) { return leap == Leap() || std::ranges::count(leaps, leap) != 0; };
  if (founded != other.founded || other.last_leap() >= last_leap() ||
      std::ranges::all_of(other.leaps, is_known))
    return;
  const Setting floor = larger(pool.counter_floor, other.pool.counter_floor);  // or a merge would undo this
  combine(*this, other, [own = leaps, seen = other.last_leap()](Setting ours, Setting theirs) {
    return made_under(own, ours) > seen ? ours_on_top(ours, theirs) : ours;
  });
  pool.counter_floor = floor;
}

void Policy::leap(uint32_t occasion, DeviceTime now) {
  pool.counter_floor = {std::min(highest_counter() + kCounterLeap, kLastCounter), 0, occasion};
  // Later than those before it, whatever the clocks say.
  const Leap::Time time =
      std::max(std::chrono::floor<Leap::Time>(now.time_since_epoch()), last_leap() + Leap::Time(1));
  add_leaps(leaps, std::array{Leap(time, pool.counter_floor.counter())});
}

uint32_t Policy::highest_counter() const {
  uint32_t highest = std::max(highest_of(pool, kPoolFields), highest_of(*this, kDefaultFields));
  for (const auto& [head, settings] : heads) highest = std::max(highest, highest_of(settings, kHeadFields));
  for (const DevicePolicy& device : devices) highest = std::max(highest, highest_of(device, kDeviceFields));
  return highest;
}

Setting Policy::successor(Setting current, uint8_t author, uint32_t value) const {
  const uint32_t counter = std::max(current.counter(), pool.counter_floor.counter());
  if (counter == kLastCounter) {
    throw std::runtime_error("this setting has been changed as often as it can be");
  }
  return {counter + 1, author, value};
}

// D'Hondt's method. Largest remainders would let a part grow as the quota falls.
std::vector<BlockCount> split_quota(BlockCount quota, std::span<const Site> sites) {
  BlockCount total = 0;
  std::vector<BlockCount> sizes(sites.size());
  for (const unsigned device : cluster::in_pool(sites)) total += sizes[device] = sites[device].blocks;
  if (total == 0) return sizes;  // it has heard of removals, but not yet of the device that is left
  std::vector<BlockCount> parts;
  BlockCount left = quota;
  for (const BlockCount size : sizes) left -= parts.emplace_back(quota * size / total);
  for (; left > 0; --left) {
    size_t best = 0;
    for (size_t next = 1; next < sites.size(); ++next) {
      if (sizes[next] * (parts[best] + 1) > sizes[best] * (parts[next] + 1)) best = next;
    }
    ++parts[best];
  }
  return parts;
}

std::string format_policy(const Policy& policy) {
  Json file = {{"version", kFileVersion}, {"pool", Json::object()}, {"heads", Json::array()}};
  put(file["pool"], policy.pool, kPoolFields);
  put(file["pool"], policy, kDefaultFields);
  for (const auto& [head, settings] : policy.heads) {
    put(file["heads"].emplace_back(Json{{"head", raw(head)}}), settings, kHeadFields);
  }
  for (size_t device = 0; device < kMaxDevices; ++device) {
    if (policy.devices[device] == DevicePolicy()) continue;
    put(file["devices"].emplace_back(Json{{"index", device}}), policy.devices[device], kDeviceFields);
  }
  for (const Leap leap : policy.leaps) {
    if (leap != Leap()) file["leaps"].push_back({{"floor", leap.floor()}, {"time", leap.time().count()}});
  }
  if (policy.founded != 0) file["founded"] = policy.founded;
  if (policy.pool_name != 0) file["pool_name"] = policy.pool_name;
  return file.dump(2) + "\n";
}

Policy parse_policy(std::string_view text) {
  try {
    const Json file = Json::parse(text);
    if (const uint64_t version = number_in(file, "version", UINT32_MAX); version != kFileVersion) {
      throw std::runtime_error(
          fmt::format("it is of version {}, and this program reads version {}", version, kFileVersion));
    }
    refuse_other_keys(file.at("pool"),
                      [](auto key) { return has(kPoolFields, key) || has(kDefaultFields, key); });
    Policy policy = take(file.at("pool"), kDefaultFields);
    policy.pool = take(file.at("pool"), kPoolFields);
    for (const Json& entry : file.at("heads")) {
      const auto head = static_cast<Head>(number_in(entry, "head", kMaxHeads - 1));
      refuse_other_keys(entry, [](auto key) { return key == "head" || has(kHeadFields, key); });
      combine(policy.heads[head], take(entry, kHeadFields), kHeadFields, larger);
    }
    for (const Json& entry : file.value("devices", Json::array())) {
      refuse_other_keys(entry, [](auto key) { return key == "index" || has(kDeviceFields, key); });
      policy.devices[number_in(entry, "index", kMaxDevices - 1)] = take(entry, kDeviceFields);
    }
    for (const Json& entry : file.value("leaps", Json::array())) {
      const Leap leap(Leap::Time(number_in(entry, "time", kLastLeapTime)),
                      number_in(entry, "floor", kLastCounter));
      add_leaps(policy.leaps, std::array{leap});
    }
    if (file.contains("founded")) policy.founded = number_in(file, "founded", UINT64_MAX);
    if (file.contains("pool_name")) policy.pool_name = number_in(file, "pool_name", UINT32_MAX);
    refuse_what_no_command_sets(policy);
    return policy;
  } catch (const Json::exception& error) {
    throw std::runtime_error(error.what());
  }
}

}  // namespace tenure::control
