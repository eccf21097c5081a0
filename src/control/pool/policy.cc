#include "control/pool/policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

namespace tenure::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFileVersion = 3;  // version 1 had no managers and no servers, and 2 no commanded members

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
constexpr Fields<Policy, 1> kMemberFields{{{"managers", &Policy::managers}}};

constexpr Fields<NamespaceRules, 3> kRuleFields{{{"limit", &NamespaceRules::limit},
                                                 {"floor", &NamespaceRules::floor},
                                                 {"max_age", &NamespaceRules::max_age}}};

struct Server {
  Setting name;
};
constexpr Fields<Server, 1> kServerFields{{{"server", &Server::name}}};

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

// Only commands have counters, and only those for one holder compete.
MemberSetting combined(MemberSetting ours, MemberSetting theirs, const Rule& rule) {
  if (ours.holder() != theirs.holder() || !ours.is_commanded()) return std::max(ours, theirs);
  return MemberSetting::of(ours.holder(), rule(ours.setting(), theirs.setting()));
}

void combine(RuledNamespace& ours, const RuledNamespace& theirs, const Rule& rule) {
  ours.name = std::max(ours.name, theirs.name);
  combine(ours.rules, theirs.rules, kRuleFields, rule);
}

void combine(Policy& ours, const Policy& theirs, const Rule& rule) {
  combine(ours, theirs, kDefaultFields, rule);
  combine(ours, theirs, kMemberFields, rule);
  combine(ours.pool, theirs.pool, kPoolFields, rule);
  for (size_t device = 0; device < kMaxDevices; ++device) {
    combine(ours.devices[device], theirs.devices[device], kDeviceFields, rule);
    ours.servers[device] = rule(ours.servers[device], theirs.servers[device]);
  }
  for (auto [head, settings] : theirs.heads) {
    if (theirs.founded != ours.founded) settings.fence = {};
    if (settings != HeadPolicy()) combine(ours.heads[head], settings, kHeadFields, rule);
  }
  ours.pool_name = std::max(ours.pool_name, theirs.pool_name);
  for (const auto& [head, member] : theirs.members)
    ours.members[head] = combined(ours.members[head], member, rule);
  for (const auto& [id, space] : theirs.namespaces) combine(ours.namespaces[id], space, rule);
}

template <typename Settings, size_t kCount>
uint32_t highest_of(const Settings& settings, const Fields<Settings, kCount>& fields) {
  uint32_t highest = 0;
  for (const auto& [name, field] : fields) highest = std::max(highest, (settings.*field).counter());
  return highest;
}

uint32_t highest_decided(const Policy& policy) {
  uint32_t highest = std::max({policy.pool.silence_ms.counter(), policy.pool.suspended_until.counter(),
                               highest_of(policy, kDefaultFields)});
  for (const auto& [head, settings] : policy.heads)
    highest = std::max(highest, highest_of(settings, kHeadFields));
  for (const auto& [head, member] : policy.members) highest = std::max(highest, member.setting().counter());
  for (const auto& [id, space] : policy.namespaces)
    highest = std::max(highest, highest_of(space.rules, kRuleFields));
  for (const DevicePolicy& device : policy.devices)
    highest = std::max(highest, highest_of(device, kDeviceFields));
  return highest;
}

uint32_t counter_after(uint32_t counter) {
  if (counter == kLastCounter) throw std::runtime_error("the policy has been changed as often as it can be");
  return counter + 1;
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
  require(policy.managers.value() <= kMaxManagers, "\"managers\" is more than a pool can have");
  require_quota(policy.default_quota);
  for (const auto& [head, settings] : policy.heads) {
    require_quota(settings.quota);
    require(settings.fence == Setting() || cause_of(settings.fence),
            "a \"fence\" has no cause as its author");
  }
  for (const auto& [head, member] : policy.members) {
    require(member.rank() <= MemberSetting::of(0, {kLastCounter, 0, 0}).rank(),
            "a \"rank\" is above every command's");
  }
  for (const auto& [id, space] : policy.namespaces) {
    require(id != 0 && space.name.size() <= sizeof(RulesRecord::name),
            "a namespace has no id, or too long a name");
    require(space.rules.greatest_age() <= NamespaceRules::kLongestAge,
            "a \"max_age\" is longer than 365 days");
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
    settings.*field = Setting(number_in(entry, "counter", kLastCounter),
                              number_in(entry, "author", UINT8_MAX), number_in(entry, "value", UINT32_MAX));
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
  return duty == Setting() ? (uint64_t{draining.value()} >> device & 1) != 0
                           : duty.value() != raw(Duty::kServing);
}

std::optional<DeviceTime> Policy::removed_at(size_t device) const {
  const auto [duty, moment] = devices[device];
  if (!removes(device) || moment == Setting() || moment.counter() != duty.counter()) return std::nullopt;
  return DeviceTime(moment.value() * 1s);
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
  combine(*this, other, larger);
}

void Policy::merge(uint64_t id, const RuledNamespace& other) { combine(namespaces[id], other, larger); }

uint64_t Policy::rules_version() const {
  uint64_t sum = 0;
  for (const auto& [id, space] : namespaces) {
    // Rival commands can have one counter, and then the larger value wins.
    const auto& [limit, floor, max_age] = space.rules;
    sum += (space.rules.version() << 32) + limit.value() + floor.value() + max_age.value();
  }
  return sum;
}

uint32_t Policy::highest_counter() const {
  return std::max({highest_decided(*this), highest_of(pool, kPoolFields), managers.counter(),
                   std::ranges::max(servers).counter()});
}

bool Policy::is_blank() const { return highest_decided(*this) == 0; }

uint32_t Policy::reserve_counter() {
  pool.counter_floor = {counter_after(highest_counter()), 0, 0};
  return pool.counter_floor.counter();
}

Setting Policy::successor(Setting current, uint8_t author, uint32_t value) const {
  return {counter_after(std::max(current.counter(), pool.counter_floor.counter())), author, value};
}

Policy pool_policy(const ControlHeader& header, const LaterDevices& later_devices) {
  const ManagersBoard board = ManagersBoard::of(header);
  Policy policy{board.policy, {}, board.default_quota, board.draining, {}, board.founded};
  std::ranges::copy(later_devices, std::ranges::copy(board.devices, policy.devices.begin()).out);
  return policy;
}

Address device_policy_at(const Layout& layout, size_t device) {
  if (device >= kFirstDevices) return layout.later_devices.at(device - kFirstDevices);
  return ManagersBoard::at(layout, offsetof(ManagersBoard, devices) + device * sizeof(DevicePolicy));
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

MemberSettings parse_members(const Json& list) {
  MemberSettings members;
  for (const Json& entry : list) {
    const char* rank = entry.contains("edited") ? "edited" : "rank";  // its name before version 3
    members[static_cast<Head>(number_in(entry, "head", kMaxHeads - 1))] =
        MemberSetting(number_in(entry, "holder", holder_of(UINT32_MAX)),
                      number_in(entry, rank, MemberSetting::kLastRank), entry.at("share_cache"));
  }
  return members;
}

std::string format_policy(const Policy& policy) {
  Json file = {{"version", kFileVersion}, {"pool", Json::object()}, {"heads", Json::array()}};
  put(file["pool"], policy.pool, kPoolFields);
  put(file["pool"], policy, kDefaultFields);
  put(file["pool"], policy, kMemberFields);
  for (const auto& [head, settings] : policy.heads) {
    put(file["heads"].emplace_back(Json{{"head", raw(head)}}), settings, kHeadFields);
  }
  for (size_t device = 0; device < kMaxDevices; ++device) {
    if (policy.devices[device] == DevicePolicy() && policy.servers[device] == Setting()) continue;
    Json& entry = file["devices"].emplace_back(Json{{"index", device}});
    put(entry, policy.devices[device], kDeviceFields);
    put(entry, Server{policy.servers[device]}, kServerFields);
  }
  if (policy.founded != 0) file["founded"] = policy.founded;
  if (policy.pool_name != 0) file["pool_name"] = policy.pool_name;
  for (const auto& [head, member] : policy.members) {
    if (member.rank() == 0) continue;
    file["members"].push_back({{"head", raw(head)},
                               {"holder", member.holder()},
                               {"rank", member.rank()},
                               {"share_cache", member.is_member()}});
  }
  for (const auto& [id, space] : policy.namespaces)
    put(file["namespaces"].emplace_back(Json{{"id", id}, {"name", space.name}}), space.rules, kRuleFields);
  return file.dump(2, ' ', false, Json::error_handler_t::ignore) + "\n";  // a name may be any bytes
}

Policy parse_policy(std::string_view text) {
  try {
    const Json file = Json::parse(text);
    if (const uint64_t version = number_in(file, "version", UINT32_MAX);
        version == 0 || version > kFileVersion) {
      throw std::runtime_error(
          fmt::format("it is of version {}, and this program reads versions 1 to {}", version, kFileVersion));
    }
    refuse_other_keys(file.at("pool"), [](auto key) {
      return has(kPoolFields, key) || has(kDefaultFields, key) || has(kMemberFields, key);
    });
    Policy policy = take(file.at("pool"), kDefaultFields);
    policy.managers = take(file.at("pool"), kMemberFields).managers;
    policy.pool = take(file.at("pool"), kPoolFields);
    for (const Json& entry : file.at("heads")) {
      const auto head = static_cast<Head>(number_in(entry, "head", kMaxHeads - 1));
      refuse_other_keys(entry, [](auto key) { return key == "head" || has(kHeadFields, key); });
      combine(policy.heads[head], take(entry, kHeadFields), kHeadFields, larger);
    }
    for (const Json& entry : file.value("devices", Json::array())) {
      refuse_other_keys(entry, [](auto key) {
        return key == "index" || has(kDeviceFields, key) || has(kServerFields, key);
      });
      const size_t device = number_in(entry, "index", kMaxDevices - 1);
      policy.devices[device] = take(entry, kDeviceFields);
      policy.servers[device] = take(entry, kServerFields).name;
    }
    if (file.contains("founded")) policy.founded = number_in(file, "founded", UINT64_MAX);
    if (file.contains("pool_name")) policy.pool_name = number_in(file, "pool_name", UINT32_MAX);
    policy.members = parse_members(file.value("members", Json::array()));
    for (const Json& entry : file.value("namespaces", Json::array())) {
      refuse_other_keys(entry,
                        [](auto key) { return key == "id" || key == "name" || has(kRuleFields, key); });
      policy.merge(number_in(entry, "id", UINT64_MAX), {entry.at("name"), take(entry, kRuleFields)});
    }
    refuse_what_no_command_sets(policy);
    return policy;
  } catch (const Json::exception& error) {
    throw std::runtime_error(error.what());
  }
}

}  // namespace tenure::control
