#include "control/pool/replicas.h"

#include <algorithm>
#include <set>

#include "core/base/text.h"
#include "core/protocol/grace.h"

namespace tenure::control {
namespace {

constexpr unsigned kMostRounds = 20;
constexpr Duration kReadLimit = 10s;
constexpr Duration kStragglerLimit = 150ms;  // once another device has answered
constexpr Duration kStalledLimit = 2ms;      // likewise, if it has not answered since it last lagged
constexpr Duration kLeastPatience = 1s;
// Lost memory may have had orders to fence that only an absent disk has now. New memory counts on from so far
// above all that is known, and takes what lies below for older than its hosts.
constexpr uint32_t kBirthGap = 256;

Setting order_of(Setting fence) { return {fence.counter(), fence.author(), 0}; }

template <typename Bits>
void raise_to(std::vector<Cas>& writes, Address address, Bits held, Bits wanted) {
  if (held < wanted) writes.push_back({address, held.bits(), wanted.bits()});
}

// A disk that returns can bring an order from before this memory had hosts.
bool is_older_than(const Replica& copy, Setting order) {
  return order.counter() <= ManagersBoard::of(copy.heads.header).born;
}

bool is_revocation(Setting order) { return cause_of(order) == FenceCause::kKeyRevoked; }

// The host that is attached when a revocation arrives may have the new key, so the device decides. An older
// order fences nobody, but may stand in the place of a revocation.
std::vector<Fence> fences_of_revoked_keys(const Replica& copy, const Policy& policy) {
  std::vector<Fence> fences;
  for (const auto& [head, wanted] : policy.heads) {
    const Tenancy<Incarnation> tenancy = copy.heads.of(head).tenancy;
    const bool is_news = order_of(copy.records[raw(head)].fence) < wanted.fence;
    const bool is_untied = is_revocation(wanted.fence) || is_older_than(copy, wanted.fence);
    if (is_news && is_untied && wanted.key_floor != Setting() && tenancy.in_use())
      fences.push_back({tenancy.number(), Fence::kIfRevoked, head, FenceCause::kKeyRevoked});
  }
  return fences;
}

// Any other ordered fence is tied to an incarnation, once, before it is sent. So it cannot hit a later one.
std::vector<Cas> fences_to_tie(const Layout& layout, const Replica& copy, const Policy& policy) {
  std::vector<Cas> writes;
  for (const auto& [head, wanted] : policy.heads) {
    const Setting held = copy.records[raw(head)].fence;
    if (order_of(held) >= wanted.fence) continue;
    auto incarnation = static_cast<uint32_t>(raw(copy.heads.of(head).tenancy.number()));
    if (is_revocation(wanted.fence)) incarnation = kTiedToNone;
    if (is_older_than(copy, wanted.fence)) incarnation = 0;
    raise_to(writes, layout.policy.at(raw(head)) + offsetof(PolicyRecord, fence), held,
             {wanted.fence.counter(), wanted.fence.author(), incarnation});
  }
  return writes;
}

std::vector<Fence> fences_due(const Replica& copy) {
  std::vector<Fence> fences;
  for (size_t head = 0; head < copy.heads.records.size(); ++head) {
    const Tenancy<Incarnation> tenancy = copy.heads.records[head].tenancy;
    if (!tenancy.in_use()) continue;
    const PolicyRecord& record = copy.records[head];
    const bool ordered =
        record.fence != Setting() && record.fence.value() == static_cast<uint32_t>(raw(tenancy.number()));
    const bool banned = record.banned.value() != 0;
    if (!ordered && !banned && copy.roll.readiness != Readiness::kUnnamed) continue;
    const FenceCause cause = ordered  ? cause_of(record.fence).value_or(FenceCause::kOperator)
                             : banned ? FenceCause::kBan
                                      : FenceCause::kDeviceLost;
    fences.push_back({.incarnation = tenancy.number(), .head = static_cast<Head>(head), .cause = cause});
  }
  return fences;
}

Task<Status> send_fences_due(ManagerPort& port, const Replica& copy) {
  std::vector<Fence> fences = fences_due(copy);
  // The heads were read after the bans, so a host may have attached after its ban was lifted.
  if (std::ranges::count(fences, FenceCause::kBan, &Fence::cause) > 0) {
    Replica later = co_await read_replica(port.reader, port.layout);
    if (!later.ok()) co_return later.heads.status;
    if (later.heads.id != copy.heads.id) co_return Status::kWrongDevice;
    later.heads = copy.heads;
    fences = fences_due(later);
  }
  const Status status = co_await port.fence(copy.heads.id, std::move(fences));
  co_return status;
}

using PartOf = std::function<BlockCount(BlockCount quota)>;

// An allotment may lie above its usual part, where a round has moved it. It goes back whenever the quota
// falls, so that a lower quota binds even while no round can run.
std::vector<Cas> allotments_too_high(const Layout& layout, const Replica& copy, const Policy& policy,
                                     const PartOf& part_of) {
  const Policy there = copy.policy();
  std::vector<Cas> writes;
  for (const Head head : policy.heads_concerned()) {
    const std::optional<BlockCount> quota = policy.limit(head);
    if (!quota) continue;
    const bool shrinks = !there.limit(head) || quota < there.limit(head);
    const Allotment allotment = copy.records[raw(head)].allotment;
    BlockCount most = shrinks || allotment.limit() > *quota ? part_of(*quota) : *quota;
    if (!copy.admitting())
      most = 0;  // new memory starts closed: the head may have used up its quota elsewhere
    if (allotment.limit() > most) writes.push_back(change_allotment(layout, head, allotment, most));
  }
  return writes;
}

// A chain: whoever takes a place fills it, and the version comes last.
std::vector<Cas> rules_missing(const Layout& layout, const Replica& copy, const Policy& policy) {
  std::vector<Cas> writes;
  if (!copy.rules) return writes;
  const RulesFront front = ManagersBoard::of(copy.heads.header).rules;
  const Address front_at = layout.header.start + RulesFront::kOffset;
  std::map<uint64_t, size_t> places;
  for (size_t place = 0; const RulesRecord& record : *copy.rules) places.emplace(record.id, place++);
  for (uint64_t used = front.used; const auto& [id, space] : policy.namespaces) {
    if (writes.size() > kMaxBatch / 2) return writes;
    const bool is_new = !places.contains(id);
    if (is_new && used >= kMaxRuled) continue;
    const size_t place = is_new ? used++ : places[id];
    if (is_new) writes.push_back({front_at + offsetof(RulesFront, used), place, used});
    const RulesRecord held = is_new ? RulesRecord() : (*copy.rules)[place];
    RulesRecord wanted{held.name, id, space.rules};
    if (is_new) space.name.copy(wanted.name.data(), wanted.name.size());
    for (size_t at = 0; at < sizeof wanted / sizeof(Setting); ++at) {
      raise_to(writes, layout.rules.at(place) + at * sizeof(Setting), read_as<Setting>(bytes_of(held), at),
               read_as<Setting>(bytes_of(wanted), at));
    }
  }
  if (const uint64_t version = policy.rules_version(); version > front.version)
    writes.push_back({front_at + offsetof(RulesFront, version), front.version, version});
  return writes;
}

std::vector<Cas> settings_missing(const Layout& layout, const Replica& copy, const Policy& policy,
                                  const PartOf& part_of) {
  std::vector<Cas> writes = allotments_too_high(layout, copy, policy, part_of);
  const ManagersBoard board = ManagersBoard::of(copy.heads.header);
  const auto raise_words = [&](size_t offset, const auto& wanted) {
    for (size_t at = 0; at < sizeof wanted; at += sizeof(Setting)) {
      raise_to(writes, ManagersBoard::at(layout, offset + at),
               read_as<Setting>(bytes_of(board).subspan(offset + at)),
               read_as<Setting>(bytes_of(wanted).subspan(at)));
    }
  };
  raise_words(offsetof(ManagersBoard, default_quota), policy.default_quota);
  raise_words(offsetof(ManagersBoard, draining), policy.draining);
  const DevicePolicies devices = copy.heads.pool_policy().devices;
  for (size_t each = 0; each < kMaxDevices; ++each) {
    const Address at = device_policy_at(layout, each);
    const auto [duty, suspended_until] = policy.devices[each];
    raise_to(writes, at + offsetof(DevicePolicy, duty), devices[each].duty, duty);
    raise_to(writes, at + offsetof(DevicePolicy, suspended_until), devices[each].suspended_until,
             suspended_until);
  }
  raise_words(offsetof(ManagersBoard, policy), policy.pool);
  for (const auto& [head, wanted] : policy.heads) {
    const PolicyRecord& held = copy.records[raw(head)];
    const Address record = layout.policy.at(raw(head));
    raise_to(writes, record + offsetof(PolicyRecord, banned), held.banned, wanted.banned);
    raise_to(writes, record + offsetof(PolicyRecord, key_floor), held.key_floor, wanted.key_floor);
    raise_to(writes, record + offsetof(PolicyRecord, quota), held.quota, wanted.quota);
  }
  raise_to(writes, Roll::at(layout, offsetof(Roll, managers)), copy.roll.managers, policy.managers);
  for (size_t device = 0; copy.roll.server != ServerName{} && device < kMaxDevices; ++device) {
    raise_to(writes, layout.servers.at(device), copy.servers[device], policy.servers[device]);
  }
  for (const auto& [head, wanted] : policy.members) {
    if (!copy.members.empty())
      raise_to(writes, layout.members.at(raw(head)), copy.members[raw(head)], wanted);
  }
  const bool is_chain = writes.empty();
  if (is_chain) writes = rules_missing(layout, copy, policy);
  if (is_chain && !writes.empty() && copy.admitting()) writes.insert(writes.begin(), kChainPrefix);
  // Last, or what is left of an earlier founding would pass for this one's. But first if there is nothing,
  // or a party with an old disk would take these settings for an earlier founding's, and raise its own
  // above them.
  if (writes.empty() || (!copy.admitting() && copy.policy().is_blank())) {
    const auto others = std::ssize(writes);
    raise_words(offsetof(ManagersBoard, founded), policy.founded);
    std::ranges::rotate(writes, writes.begin() + others);
  }
  if (writes.empty() || copy.admitting()) return writes;

  // Parties take turns on new memory, so that each knows of which founding the settings there are.
  const Address turns = ManagersBoard::at(layout, offsetof(ManagersBoard, turns));
  writes.insert(writes.begin(), {kChainPrefix, {turns, board.turns, board.turns + 1}});
  return writes;
}

// One run of Replicas::settle: rounds of reading all and writing what is missing, until nothing is.
class Settlement {
 public:
  Settlement(Replicas& replicas, Policy& policy, Head party, std::bitset<kMaxDevices> left_out = {})
      : ports_(replicas.ports()), policy_(policy), party_(party), sites_(replicas.sites()) {
    copies_.resize(sites_.size(), Replica{.heads = {Status::kOk}});
    known_.resize(sites_.size());
    for (ManagerPort& port : ports_) {
      const size_t device = patience_.size();
      if (left_out[device]) fail(device, Status::kBroken);
      const auto at = left_out[device] ? std::nullopt : std::exchange(port.late_at, std::nullopt);
      patience_.push_back(!at                               ? kStragglerLimit
                          : at == port.reader.device_time() ? kStalledLimit
                                                            : kReadLimit);
    }
  }

  Task<std::vector<Replica>> run(Replicas::Veto veto) {
    for (unsigned round = 1; round <= kMostRounds; ++round) {
      co_await read_all();
      if (veto) veto(devices_policy());
      review();
      last_round_ = round == kMostRounds;
      unsettled_ = false;
      co_await on_each(&Settlement::write);
      if (!unsettled_) break;
    }
    co_await on_each(&Settlement::enforce);
    co_return std::move(copies_);
  }

 private:
  // A device that has failed once is left out from then on.
  Task<> on_each(Task<> (Settlement::*step)(size_t)) {
    std::vector<Task<>> steps;
    for (size_t device = 0; device < copies_.size(); ++device) {
      if (copies_[device].ok()) steps.push_back((this->*step)(device));
    }
    for (Task<>& task : steps) co_await task;
  }

  void fail(size_t device, Status why) { copies_[device] = {.heads = {why}}; }

  Task<> read_all() {
    Runtime& runtime = ports_[0].reader.runtime();
    Signal ended(runtime);
    std::vector<Task<>> reads(copies_.size());
    std::vector<DeviceTime> heard_at;
    bool answered = false;
    for (size_t device = 0; device < reads.size(); ++device) {
      heard_at.push_back(ports_[device].reader.device_time());
      if (copies_[device].ok()) reads[device] = read(device, answered, ended);
    }
    // Since the last answer.
    for (Duration waited{}; std::ranges::any_of(reads, &Task<>::running);) {
      Duration limit = answered && waited < kStragglerLimit ? kStragglerLimit : kReadLimit;
      for (size_t device = 0; answered && device < reads.size(); ++device) {
        if (reads[device].running()) limit = std::min(limit, patience_[device]);
      }
      const bool news = co_await ended.wait(limit - waited);
      waited = news ? 0s : limit;
      for (size_t device = 0; !news && device < reads.size(); ++device) {
        if (!reads[device].running() || waited < std::min(patience_[device], kStragglerLimit)) continue;
        ports_[device].late_at = heard_at[device];
        if (waited < patience_[device]) continue;
        reads[device] = {};
        fail(device, Status::kBroken);
      }
    }
  }

  Task<> read(size_t device, bool& answered, Signal& ended) {
    ManagerPort& port = ports_[device];
    const Instant began = port.reader.runtime().now();
    port.unread_since = port.unread_since.value_or(began);
    Replica copy = co_await read_replica(port.reader, port.layout, &port.mirror);
    port.unread_since.reset();
    if (party_ == kOperator && copy.ok()) port.lag = port.reader.runtime().now() - began;  // it has no polls
    known_[device] = copy.heads.id == copies_[device].heads.id;
    answered |= copy.ok();
    copies_[device] = std::move(copy);
    ended.notify();
  }

  Policy devices_policy() const {
    Policy policy;
    for (const Replica& copy : copies_) {
      if (copy.ok()) policy.merge(copy.policy());
    }
    return policy;
  }

  void review() {
    std::vector<Policy> policies;
    std::set<uint64_t> begun;
    for (const Replica& copy : copies_) {
      if (copy.ok()) policies.push_back(copy.policy());
      if (copy.has_policy()) begun.insert(policies.back().founded);
    }
    // A founding under which nothing was decided, as one that lost the race to be the first, outranks none.
    if (!begun.empty() && !begun.contains(policy_.founded) && policy_.is_blank()) policy_.founded = 0;
    if (const std::optional<uint64_t> founded = only_founding()) {
      policy_.founded = std::min(policy_.founded, *founded - (policy_.founded != *founded ? 1 : 0));
    }
    // The latest founding first, so that its settings are raised above those of every earlier one.
    std::ranges::sort(policies, std::greater(), &Policy::founded);
    for (const Policy& policy : policies) policy_.merge(policy);
    // An entry that leads to no device may be a mistake, which the operator can still undo.
    for (size_t device = 1; device < copies_.size(); ++device) {
      if (!copies_[device].heads.is_unreached() || policy_.devices[device].duty != Setting())
        policy_.pool.split = std::max(policy_.pool.split, Setting(0, 0, device + 1));
    }
    has_past_ = !begun.empty() || !policy_.is_blank();
    for (const Replica& copy : copies_) {
      const Setting birth(ManagersBoard::of(copy.heads.header).born, 0, 0);
      policy_.pool.counter_floor = std::max(policy_.pool.counter_floor, birth);
      if (has_past_ || policy_.founded != 0 || party_ == kOperator || !copy.has_caught_up()) continue;
      policy_.founded = copy.heads.now.time_since_epoch().count();
    }
    date_suspension();
  }

  // Each memory has its own clock. One that the command did not see gets the time that another has left, or
  // else what is left by this party's clock.
  void date_suspension() {
    const Setting order = policy_.pool.suspended_until;
    const auto is_dated = [&](size_t device) {
      return policy_.devices[device].suspended_until.counter() == order.counter();
    };
    std::optional<Duration> left;
    for (size_t device = 0; order.value() != 0 && device < copies_.size(); ++device) {
      if (!is_dated(device)) continue;
      const Instant now = ports_[device].reader.runtime().now();
      auto& [seen, ends] = ports_[device].suspension;
      if (copies_[device].serves()) {
        left = policy_.suspension_end(device) - copies_[device].heads.now;
        seen = policy_.devices[device].suspended_until;
        ends = now + *left;
      } else if (!left && seen == policy_.devices[device].suspended_until) {
        left = ends - now;
      }
    }
    for (size_t device = 0; left && device < copies_.size(); ++device) {
      const Replica& copy = copies_[device];
      if (!copy.has_caught_up() || policy_.removes(device)) continue;
      Setting& own = policy_.devices[device].suspended_until;
      const DeviceTime end = std::max(copy.heads.now + *left, DeviceTime());
      const uint32_t second = std::chrono::ceil<std::chrono::seconds>(end.time_since_epoch()).count();
      if (!is_dated(device)) {
        own = std::max(own, {order.counter(), order.author(), second});
      } else if (!copy.admitting() &&
                 std::chrono::abs(end - policy_.suspension_end(device)) > 2 * kReadLimit) {
        own = std::max(own, Setting(own.counter(), own.author() + 1, second));
      }
    }
  }

  // The founding of all the devices that serve, if every device answers. A complete change
  // reached every device, so any other founding's are older, whatever the clocks said.
  std::optional<uint64_t> only_founding() const {
    std::set<uint64_t> foundings;
    for (const Replica& copy : copies_) {
      if (!copy.ok() && copy.heads.status != Status::kRemoved) return std::nullopt;
      if (copy.serves()) foundings.insert(ManagersBoard::of(copy.heads.header).founded);
    }
    if (foundings.size() != 1 || foundings.contains(0)) return std::nullopt;
    return *foundings.begin();
  }

  // `admitting` has no counter, so a CAS of it that came late could undo a later change of duty. It therefore
  // ends a chain, behind the settings that it follows from. Empty if all of them stand.
  std::vector<Cas> admission(size_t device) const {
    const Layout& layout = ports_[device].layout;
    const ControlHeader& header = copies_[device].heads.header;
    const ManagersBoard board = ManagersBoard::of(header);
    const auto raising = [](Address address, Setting held, Setting wanted) {
      return Cas{address, held.bits(), std::max(held, wanted).bits()};
    };
    std::vector<Cas> chain{
        kChainPrefix,
        raising(device_policy_at(layout, device) + offsetof(DevicePolicy, duty),
                copies_[device].heads.pool_policy().devices[device].duty, policy_.devices[device].duty),
        raising(ManagersBoard::at(layout, offsetof(ManagersBoard, draining)), board.draining,
                policy_.draining),
        {layout.header.start + offsetof(ControlHeader, admitting), header.admitting,
         policy_.drains(device) ? ControlHeader::kDraining : ControlHeader::kServing}};
    if (std::ranges::equal(chain, chain, {}, &Cas::expect, &Cas::desired)) chain.clear();
    return chain;
  }

  // REQUIRES: the device has all of the policy.
  std::vector<Cas> step_to_admit(size_t device) const {
    const Replica& copy = copies_[device];
    if (copy.admitting() || !copy.has_caught_up() || !policy_.pool.fits(sites_.size())) return {};
    if (!has_past_ && policy_.founded == 0) return {};
    const ManagersBoard board = ManagersBoard::of(copy.heads.header);
    if (board.born != 0) return admission(device);
    const Layout& layout = ports_[device].layout;
    return {kChainPrefix,
            {ManagersBoard::at(layout, offsetof(ManagersBoard, born)), 0,
             std::min(policy_.highest_counter() + kBirthGap, kLastCounter)},
            {ManagersBoard::at(layout, offsetof(ManagersBoard, born_at)),
             std::bit_cast<uint64_t>(board.born_at), std::bit_cast<uint64_t>(copy.heads.now)}};
  }

  // Ordered fences are tied to incarnations one round after the settings are written, so that a revoked key
  // cannot attach in between.
  Task<> write(size_t device) {
    std::vector<Cas> writes;
    if (copies_[device].admitting()) writes = admission(device);
    if (writes.empty()) {
      writes = settings_missing(ports_[device].layout, copies_[device], policy_,
                                [&](BlockCount quota) { return split_quota(quota, sites_)[device]; });
    }
    if (writes.empty()) {
      const std::vector<Cas> ties = fences_to_tie(ports_[device].layout, copies_[device], policy_);
      if (ties.empty()) {
        writes = step_to_admit(device);
        if (writes.empty()) co_return;
      } else if (known_[device]) {
        const Status status = co_await ports_[device].fence(copies_[device].heads.id,
                                                            fences_of_revoked_keys(copies_[device], policy_));
        if (status != Status::kOk) co_return fail(device, status);
        writes = ties;
      }
    }
    unsettled_ = true;
    if (last_round_) co_return fail(device, Status::kMismatch);
    if (writes.empty()) co_return;
    writes.resize(std::min<size_t>(writes.size(), kMaxBatch));
    Channel channel = ports_[device].pinned(copies_[device].heads.id, Purpose::kBulk);
    const Reply reply = co_await channel.cas(writes);
    if (!reply.ok()) fail(device, reply.status);
  }

  Task<> enforce(size_t device) {
    const Status status = co_await send_fences_due(ports_[device], copies_[device]);
    if (status != Status::kOk) fail(device, status);
  }

  std::deque<ManagerPort>& ports_;
  Policy& policy_;
  const Head party_;
  const std::vector<Site> sites_;
  std::vector<Replica> copies_;
  std::vector<bool> known_;         // the round before read the same memory
  std::vector<Duration> patience_;  // how long each may lag behind the others
  bool has_past_ = false;           // the policy is not being begun from nothing
  bool unsettled_ = false;
  bool last_round_ = false;
};

Credential for_memory(Credential credential, DeviceId id) {
  credential.identity.device = id;
  return credential;
}

}  // namespace

// A device without a server's name asks no question, but any answer that it has was given to it.
bool Replica::has_caught_up() const {
  return ok() && (roll.server == ServerName{} ? roll.has_all_since(roll.question)
                                              : roll.readiness == Readiness::kCaughtUp);
}

Policy Replica::policy() const {
  Policy policy = heads.pool_policy();
  policy.managers = Roll::of(heads.header).managers;
  policy.servers = servers;
  for (size_t head = 0; head < records.size(); ++head) {
    const PolicyRecord& record = records[head];
    const HeadPolicy settings{record.banned, record.key_floor, record.quota, order_of(record.fence)};
    if (settings != HeadPolicy()) policy.heads.emplace(static_cast<Head>(head), settings);
  }
  for (size_t head = 0; head < members.size(); ++head) {
    if (members[head] != MemberSetting()) policy.members.emplace(static_cast<Head>(head), members[head]);
  }
  if (!rules) return policy;
  for (const RulesRecord& record : *rules) {
    if (record.id != 0) policy.merge(record.id, {std::string(unpadded(record.name)), record.rules});
  }
  return policy;
}

// Both requests go on one link, and so to the same memory. Whoever attached before a ban is among the heads.
Task<Replica> read_replica(Channel& channel, const Layout& layout, HeadsMirror* mirror) {
  const std::array<Range, 4> ranges{{{layout.header.start, sizeof(ControlFront)},
                                     {layout.policy.start, kMaxHeads * sizeof(PolicyRecord)},
                                     {layout.servers.start, sizeof(Replica::servers)},
                                     {layout.members.start, kMaxHeads * sizeof(MemberSetting)}}};
  // What the header says of the records must have held before they were read.
  const auto standing = [](const auto& seen) {
    const ControlHeader& header = seen.header;
    return std::tuple(header.admitting != 0, pool_policy(header, seen.later_devices),
                      ManagersBoard::of(header).turns, Roll::of(header).managers);
  };
  for (;;) {
    Future<Reply> policy = channel.load(ranges);
    Replica copy;
    const uint64_t link = channel.links_opened();
    Task<Heads> heads = mirror != nullptr ? mirror->read(channel) : read_heads(channel, layout, kMaxHeads);
    copy.heads = co_await heads;
    const Reply reply = co_await policy;
    if (!reply.ok()) copy.heads = Heads{reply.status};
    if (!copy.ok()) co_return copy;
    if (mirror != nullptr && link != channel.links_opened())
      continue;  // it may have asked again, on another link
    const auto front = read_as<ControlFront>(reply.payload);
    const ByteView rest = ByteView(reply.payload).subspan(sizeof front);
    copy.roll = Roll::of(front.header);
    copy.members = read_all<MemberSetting>(rest.last(ranges[3].length));
    copy.records = read_all<PolicyRecord>(rest.first(ranges[1].length));
    copy.servers = read_as<decltype(copy.servers)>(rest.subspan(ranges[1].length));
    if (standing(front) != standing(copy.heads)) continue;
    if (!channel.features().has(Feature::kNamespaceRules)) co_return copy;
    const uint64_t used = std::min(ManagersBoard::of(copy.heads.header).rules.used, kMaxRuled);
    copy.rules.emplace();
    if (used == 0) co_return copy;
    const uint64_t same_link = channel.links_opened();
    Loaded<RulesRecord> rules = co_await read_region(channel, layout.rules, used);
    if (!rules.ok()) co_return Replica{.heads = {rules.status}};
    copy.rules = std::move(rules.records);
    if (same_link == channel.links_opened()) co_return copy;
  }
}

Task<Replica> bring_policy(ManagerPort& port, Policy policy) {
  for (unsigned round = 1; round <= kMostRounds; ++round) {
    const Replica copy = co_await read_replica(port.reader, port.layout);
    if (!copy.ok()) co_return copy;
    policy.merge(copy.policy());  // which raises its settings above those of an earlier founding
    // No round counts what a head holds there.
    std::vector<Cas> writes = settings_missing(port.layout, copy, policy, [](BlockCount) { return 0; });
    writes.resize(std::min<size_t>(writes.size(), kMaxBatch));
    if (writes.empty()) {
      const Status status = co_await send_fences_due(port, copy);
      co_return status == Status::kOk ? copy : Replica{.heads = {status}};
    }
    Channel channel = port.pinned(copy.heads.id, Purpose::kBulk);
    co_await channel.cas(writes);
  }
  co_return Replica{.heads = {Status::kMismatch}};
}

Cas change_allotment(const Layout& layout, Head head, Allotment seen, BlockCount limit) {
  return {layout.policy.at(raw(head)) + offsetof(PolicyRecord, allotment), seen.bits(),
          seen.changed_to(limit).bits()};
}

ManagerPort::ManagerPort(Runtime& runtime, const Site& where, const Credential& credential)
    : site(where),
      layout(where.blocks),
      reader(runtime, where.tcp(), for_memory(credential.for_purpose(Purpose::kBulk), kAnyMemory)),
      credential_(credential) {
  if (site.removed) reader.shut(Status::kRemoved, FenceCause::kNone);
}

// Only an answer buys a channel more patience, so a new one must begin with enough for its first.
Channel ManagerPort::pinned(DeviceId id, Purpose purpose) const {
  return {reader.runtime(), site.tcp(), credential(id, purpose),
          std::clamp(2 * lag, kLeastPatience, kAgentPatience)};
}

Credential ManagerPort::credential(DeviceId id, Purpose purpose) const {
  return for_memory(credential_.for_purpose(purpose), id);
}

Task<Status> ManagerPort::fence(DeviceId id, std::vector<Fence> fences) const {
  Channel channel = pinned(id, Purpose::kWatch);
  std::vector<Future<Reply>> replies;
  replies.reserve(fences.size());
  for (const Fence& fence : fences) replies.push_back(channel.call(Op::kFence, bytes_of(fence)));
  Status worst = Status::kOk;
  for (size_t index = 0; index < replies.size(); ++index) {
    const Reply reply = co_await replies[index];
    const bool is_spared = reply.status == Status::kMismatch && fences[index].beat == Fence::kIfRevoked;
    if (!reply.ok() && !is_spared) worst = reply.status;
  }
  co_return worst;
}

Replicas::Replicas(Runtime& runtime, const ManagersKey& managers_key, Head party)
    : runtime_(runtime), credential_(managers_key.credential(party)) {}

void Replicas::extend(std::span<const Site> sites) {
  while (ports_.size() < sites.size()) {
    Credential credential = credential_;
    credential.identity.device_index = static_cast<DeviceIndex>(ports_.size());
    ports_.emplace_back(runtime_, sites_.emplace_back(sites[ports_.size()]), credential);
  }
  for (size_t device = 0; device < sites.size(); ++device) {
    if (!sites[device].removed) continue;
    sites_[device].removed = true;
    ports_[device].reader.shut(Status::kRemoved, FenceCause::kNone);
  }
}

Task<std::vector<Replica>> Replicas::settle(Policy& policy, Veto veto) {
  Settlement settlement(*this, policy, credential_.identity.head);
  std::vector<Replica> copies = co_await settlement.run(std::move(veto));
  co_return copies;
}

Task<std::vector<Replica>> Replicas::settle_without(std::bitset<kMaxDevices> left_out, Policy& policy) {
  Settlement settlement(*this, policy, credential_.identity.head, left_out);
  std::vector<Replica> copies = co_await settlement.run({});
  co_return copies;
}

std::bitset<kMaxDevices> Replicas::stragglers() const {
  Duration least = kReadLimit;
  for (const ManagerPort& port : ports_) least = port.lag > 0s ? std::min(least, port.lag) : least;
  std::bitset<kMaxDevices> slow;
  for (const unsigned device : cluster::in_pool(sites_)) {
    const ManagerPort& port = ports_[device];
    const Duration unread = runtime_.now() - port.unread_since.value_or(runtime_.now());
    slow[device] =
        port.late_at || port.lag > least + kStragglerLimit || unread > 2 * (least + kStragglerLimit);
  }
  return slow;
}

}  // namespace tenure::control
