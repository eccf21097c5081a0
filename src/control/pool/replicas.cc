#include "control/pool/replicas.h"

#include <algorithm>
#include <set>

namespace tenure::control {
namespace {

constexpr unsigned kMostRounds = 20;
constexpr Duration kReadLimit = 10s;
constexpr Duration kStragglerLimit = 150ms;  // once another device has answered
constexpr Duration kOutrankedLasts = 5s;

uint64_t confirmation(const Replica& copy, Trust trust) {
  return copy.start() + (trust == Trust::kSure ? 0 : 1);
}

Setting order_of(Setting fence) { return {fence.counter(), fence.author(), 0}; }

void raise_to(std::vector<Cas>& writes, Address address, Setting held, Setting wanted) {
  if (held < wanted) writes.push_back({address, held.bits(), wanted.bits()});
}

// A disk that returns can bring an order from before this memory had hosts.
bool is_older_than(const Replica& copy, Setting order) {
  return order.counter() <= ManagersBoard::of(copy.heads.header).born;
}

bool is_forsaken(const Heads& heads) { return !heads.records.empty() && !heads.has_beating_host(); }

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
    if (!ordered && record.banned.value() == 0) continue;
    const FenceCause cause =
        ordered ? cause_of(record.fence).value_or(FenceCause::kOperator) : FenceCause::kBan;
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

// It goes first, or the settings that were made since it rose would pass for those of a lost past.
std::vector<Cas> floor_missing(const Layout& layout, const Replica& copy, const Policy& policy) {
  std::vector<Cas> writes;
  raise_to(writes,
           ManagersBoard::at(layout, offsetof(ManagersBoard, policy) + offsetof(PoolPolicy, counter_floor)),
           ManagersBoard::of(copy.heads.header).policy.counter_floor, policy.pool.counter_floor);
  return writes;
}

std::vector<Cas> bans_missing(const Layout& layout, const Replica& copy, const Policy& policy) {
  std::vector<Cas> writes;
  for (const auto& [head, wanted] : policy.heads) {
    const PolicyRecord& held = copy.records[raw(head)];
    const Address record = layout.policy.at(raw(head));
    raise_to(writes, record + offsetof(PolicyRecord, banned), held.banned, wanted.banned);
    raise_to(writes, record + offsetof(PolicyRecord, key_floor), held.key_floor, wanted.key_floor);
  }
  return writes;
}

// One run of Replicas::settle: rounds of reading all and writing what is missing, until nothing is.
class Settlement {
 public:
  Settlement(Replicas& replicas, Policy& policy, Head party, unsigned managers)
      : ports_(replicas.ports()),
        policy_(policy),
        party_(party),
        managers_(managers),
        sites_(replicas.sites()) {
    copies_.resize(sites_.size(), Replica{.heads = {Status::kOk}});
    known_.resize(sites_.size());
    for (ManagerPort& port : ports_) {
      const std::optional<DeviceTime> at = std::exchange(port.passed_over_at, std::nullopt);
      slow_.push_back(at && at != port.reader.device_time());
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
    Signal ended(ports_[0].reader.runtime());
    std::vector<Task<>> reads(copies_.size());
    bool answered = false;
    for (size_t device = 0; device < reads.size(); ++device) {
      if (copies_[device].ok()) reads[device] = read(device, answered, ended);
    }
    bool hurried = false;
    while (std::ranges::any_of(reads, &Task<>::running)) {
      const bool hurry = answered && !hurried;
      const bool news = co_await ended.wait(hurry ? kStragglerLimit : kReadLimit);
      for (size_t device = 0; !news && device < reads.size(); ++device) {
        if (!reads[device].running() || (hurry && slow_[device])) continue;
        reads[device] = {};
        fail(device, Status::kBroken);
        ports_[device].passed_over_at = ports_[device].reader.device_time();
      }
      hurried |= !news;
    }
  }

  Task<> read(size_t device, bool& answered, Signal& ended) {
    Replica copy = co_await read_replica(ports_[device].reader, ports_[device].layout);
    known_[device] = copy.heads.id == copies_[device].heads.id && copy.start() == copies_[device].start();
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
    uint32_t blank = 0;  // tells this set of new devices from others, so that one leap serves every settler
    std::vector<Policy> policies;
    for (const Replica& copy : copies_) {
      if (!copy.ok()) continue;
      policies.push_back(copy.policy());
      if (!copy.admitting()) {
        blank = (blank * 31 + static_cast<uint32_t>(raw(copy.heads.id) % 0xFFFFFFFB)) | 1U << 31;
      }
    }
    const bool has_begun = std::ranges::any_of(copies_, &Replica::serves);
    // A founding under which nothing was decided, as one that lost the race to be the first, outranks none.
    if (has_begun && policy_.highest_counter() == 0) policy_.founded = 0;
    if (const std::optional<uint64_t> founded = only_founding()) {
      policy_.founded = std::min(policy_.founded, *founded - (policy_.founded != *founded ? 1 : 0));
    }
    if (party_ != kOperator) reconcile_pasts();
    // The latest founding first, so that its settings are raised above those of every earlier one.
    std::ranges::sort(policies, std::greater(), &Policy::founded);
    for (const Policy& policy : policies) policy_.merge(policy);
    const Setting floor = policy_.pool.counter_floor;
    const bool has_past = has_begun || policy_.highest_counter() != 0;
    if (!devices_before_) devices_before_ = std::max(policy_.pool.split.value(), 1U);
    if (sites_.size() > 1) policy_.pool.split = std::max(policy_.pool.split, Setting(0, 0, sites_.size()));
    // Only as a device is admitted, or parties that see different new devices would leap in turn without end.
    bool admits = false;
    for (size_t device = 0; device < copies_.size(); ++device) {
      const Replica& copy = copies_[device];
      admits |= copy.ok() && !copy.admitting() && !awaits_rival(device) && is_complete(copy);
    }
    if (has_past && admits && std::exchange(leapt_for_, blank) != blank && floor.value() != blank) {
      policy_.leap(blank, latest_time(copies_));
    }
    for (const Replica& copy : copies_) {
      if (has_past || policy_.founded != 0 || !copy.ok() || !has_every_disk(copy)) continue;
      policy_.founded = copy.heads.now.time_since_epoch().count();
    }
  }

  // A manager's disk and the devices may have pasts that parted, as when the devices lost changes.
  void reconcile_pasts() {
    const Policy devices = devices_policy();
    const bool brings_a_lost_floor =
        devices.founded == policy_.founded && devices.last_leap() > policy_.last_leap() &&
        devices.pool.counter_floor.counter() < policy_.pool.counter_floor.counter();
    for (const Replica& copy : copies_) {
      if (copy.ok() && !copy.admitting()) policy_.outrank_earlier(copy.policy());
    }
    if (best_survivor() == Trust::kSure) policy_.yield_to(devices);
    policy_.yield_to_later(devices, seen_);
    // Or later changes would count on from that floor, and pass for those of its past.
    if (brings_a_lost_floor) policy_.leap(0, latest_time(copies_));
  }

  // The most that any device is trusted. One that has been removed has missed changes, and may not know. One
  // that drains may have been removed since. So may one that its hosts have left, which matters to new memory
  // alone: that has forgotten the removal.
  Trust best_survivor(bool for_new_memory = false) const {
    uint64_t removed = 0;
    for (const Replica& copy : copies_) removed |= copy.heads.header.removed;
    Trust best = Trust::kInDoubt;
    for (size_t device = 0; device < copies_.size(); ++device) {
      const Replica& copy = copies_[device];
      // A command admits only a device that is being added, and has the current cluster.toml.
      if (for_new_memory && party_ != kOperator && is_forsaken(copy.heads)) continue;
      if (copy.serves() && !policy_.drains(device) && (removed >> device & 1) == 0)
        best = std::max(best, copy.trust());
    }
    return best;
  }

  // The founding of all the devices that serve, if every device answers and one survives. A complete change
  // reached every device, so any other founding's are older, whatever the clocks said.
  std::optional<uint64_t> only_founding() const {
    std::set<uint64_t> foundings;
    for (const Replica& copy : copies_) {
      if (!copy.ok() && copy.heads.status != Status::kRemoved) return std::nullopt;
      if (copy.serves()) foundings.insert(ManagersBoard::of(copy.heads.header).founded);
    }
    if (best_survivor() == Trust::kInDoubt || foundings.size() != 1 || foundings.contains(0))
      return std::nullopt;
    return *foundings.begin();
  }

  Trust earned_by(const Replica& copy) const {
    return has_every_disk(copy) ? Trust::kSure : best_survivor(!copy.admitting());
  }

  // Whether this party's policy has every change that was complete before that device started.
  bool is_complete(const Replica& copy) const {
    return policy_.pool.fits(sites_.size()) && earned_by(copy) != Trust::kInDoubt;
  }

  // Whether it is new, and must stay so because another server may be in use for the device. Only managers
  // know where a device was, so a command admits none that the pool already had.
  bool awaits_rival(size_t device) const {
    const Heads& heads = copies_[device].heads;
    const ManagersBoard board = ManagersBoard::of(heads.header);
    const bool is_outranked = board.rank != 0 || heads.now - board.outranked < kOutrankedLasts;
    const bool cannot_tell = party_ == kOperator && device < devices_before_;
    return !copies_[device].admitting() && (ports_[device].may_have_rival || is_outranked || cannot_tell);
  }

  bool has_disk() const { return party_ != kOperator && managers_ != 0; }

  bool has_every_disk(const Replica& copy) const {
    const ManagersBoard board = ManagersBoard::of(copy.heads.header);
    const auto merged = std::span(board.merged).first(managers_);
    return has_disk() && std::ranges::count(merged, copy.start()) == std::ssize(merged);
  }

  // A share may lie above its usual part, where a round has moved it. It goes back whenever the quota or the
  // list of devices changes, so that a lower quota binds even while no round can run.
  std::vector<Cas> shares_too_high(size_t device) const {
    const Replica& copy = copies_[device];
    const Policy there = copy.policy();
    std::vector<Cas> writes;
    for (const Head head : policy_.heads_concerned()) {
      const std::optional<BlockCount> quota = policy_.limit(head);
      if (!quota) continue;
      const bool changes = quota != there.limit(head) || policy_.pool.split != there.pool.split;
      const Share share = copy.records[raw(head)].share;
      BlockCount most = changes || share.limit() > *quota ? split_quota(*quota, sites_)[device] : *quota;
      if (!copy.admitting())
        most = 0;  // new memory starts closed: the head may have used up its quota elsewhere
      if (share.limit() > most) writes.push_back(change_share(ports_[device].layout, head, share, most));
    }
    return writes;
  }

  // `admitting` has no counter, so a CAS of it that came late could undo a later change of duty. It therefore
  // ends a chain, behind the settings that it follows from. Empty if all of them stand.
  std::vector<Cas> admission(size_t device) const {
    const Layout& layout = ports_[device].layout;
    const ControlHeader& header = copies_[device].heads.header;
    const ManagersBoard board = ManagersBoard::of(header);
    const auto raising = [&](size_t offset, Setting held, Setting wanted) {
      return Cas{ManagersBoard::at(layout, offset), held.bits(), std::max(held, wanted).bits()};
    };
    std::vector<Cas> chain{kChainMark,
                           raising(offsetof(ManagersBoard, devices) + device * sizeof(DevicePolicy) +
                                       offsetof(DevicePolicy, duty),
                                   board.devices[device].duty, policy_.devices[device].duty),
                           raising(offsetof(ManagersBoard, draining), board.draining, policy_.draining),
                           {layout.header.start + offsetof(ControlHeader, admitting), header.admitting,
                            policy_.drains(device) ? ControlHeader::kDraining : ControlHeader::kServing}};
    if (std::ranges::equal(chain, chain, {}, &Cas::expect, &Cas::desired)) chain.clear();
    return chain;
  }

  std::vector<Cas> settings_missing(size_t device) const {
    const Layout& layout = ports_[device].layout;
    const Replica& copy = copies_[device];
    std::vector<Cas> writes = shares_too_high(device);
    const ManagersBoard board = ManagersBoard::of(copy.heads.header);
    const auto raise_words = [&](size_t offset, const auto& wanted) {
      for (size_t at = 0; at < sizeof wanted; at += sizeof(Setting)) {
        raise_to(writes, ManagersBoard::at(layout, offset + at),
                 read_as<Setting>(bytes_of(board).subspan(offset + at)),
                 read_as<Setting>(bytes_of(wanted).subspan(at)));
      }
    };
    raise_words(offsetof(ManagersBoard, default_quota), policy_.default_quota);
    raise_words(offsetof(ManagersBoard, draining), policy_.draining);
    raise_words(offsetof(ManagersBoard, devices), policy_.devices);
    raise_words(offsetof(ManagersBoard, policy), policy_.pool);
    std::ranges::copy(bans_missing(layout, copy, policy_), std::back_inserter(writes));
    for (const auto& [head, wanted] : policy_.heads) {
      raise_to(writes, layout.policy.at(raw(head)) + offsetof(PolicyRecord, quota),
               copy.records[raw(head)].quota, wanted.quota);
    }
    // After the settings, or what a lost past has left on new memory would no longer be outranked.
    raise_words(offsetof(ManagersBoard, leaps), policy_.leaps);
    if (std::vector<Cas> floor = floor_missing(layout, copy, policy_); !floor.empty())
      writes = std::move(floor);
    // Last, or what is left of an earlier founding would pass for this one's. But first if there is nothing,
    // or a party with an old disk would take these settings for an earlier founding's, and raise its own
    // above them.
    if (writes.empty() || (!copy.admitting() && copy.policy().highest_counter() == 0)) {
      const auto others = std::ssize(writes);
      raise_words(offsetof(ManagersBoard, founded), policy_.founded);
      std::ranges::rotate(writes, writes.begin() + others);
    }
    if (writes.empty() || copy.admitting()) return writes;

    // Parties take turns on new memory, so that each knows of which founding the settings there are.
    const Address turns = ManagersBoard::at(layout, offsetof(ManagersBoard, turns));
    writes.insert(writes.begin(), {kChainMark, {turns, board.turns, board.turns + 1}});
    return writes;
  }

  // Towards admitting a new device, or ending the doubt about one that has started again.
  // REQUIRES: the device has all of the policy, and the others were read after that start was seen.
  std::vector<Cas> step_to_trust(size_t device) const {
    const Replica& copy = copies_[device];
    if ((copy.admitting() && copy.trust() == Trust::kSure) || !policy_.pool.fits(sites_.size())) return {};
    if (awaits_rival(device)) return {};
    const ManagersBoard board = ManagersBoard::of(copy.heads.header);
    const auto setting = [&](size_t offset, uint64_t wanted) {
      const auto held = read_as<uint64_t>(bytes_of(board).subspan(offset));
      const Cas cas{ManagersBoard::at(ports_[device].layout, offset), held, wanted};
      return held == wanted ? std::vector<Cas>() : std::vector{cas};
    };
    const Trust earned = earned_by(copy);
    if (earned <= (copy.admitting() ? copy.trust() : Trust::kInDoubt)) {
      if (!has_disk()) return {};
      return setting(offsetof(ManagersBoard, merged) + raw(party_) * sizeof(uint64_t), copy.start());
    }
    if (copy.admitting()) return setting(offsetof(ManagersBoard, confirmed), confirmation(copy, earned));
    const std::vector<Cas> birth =
        setting(offsetof(ManagersBoard, born), policy_.pool.counter_floor.counter());
    return birth.empty() ? admission(device) : birth;
  }

  // Ordered fences are tied to incarnations one round after the settings are written, so that a revoked key
  // cannot attach in between.
  Task<> write(size_t device) {
    std::vector<Cas> writes;
    if (copies_[device].admitting()) writes = floor_missing(ports_[device].layout, copies_[device], policy_);
    if (writes.empty() && copies_[device].admitting()) writes = admission(device);
    if (writes.empty()) writes = settings_missing(device);
    if (writes.empty() && known_[device]) {
      const Status status = co_await ports_[device].fence(copies_[device].heads.id,
                                                          fences_of_revoked_keys(copies_[device], policy_));
      if (status != Status::kOk) co_return fail(device, status);
      writes = fences_to_tie(ports_[device].layout, copies_[device], policy_);
    }
    if (writes.empty() && known_[device]) {
      writes = step_to_trust(device);
      if (writes.empty()) co_return;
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
  const unsigned managers_;
  const std::vector<Site> sites_;
  // As it was at the start, so that a change which is made between two rounds also wins.
  const Leap::Time seen_ = policy_.last_leap();
  std::vector<Replica> copies_;
  std::vector<bool> known_;                 // the round before read the same memory
  std::vector<bool> slow_;                  // waited for in full
  std::optional<uint32_t> devices_before_;  // how many the pool had at the first reading
  uint32_t leapt_for_ = 0;
  bool unsettled_ = false;
  bool last_round_ = false;
};

Credential for_memory(Credential credential, DeviceId id) {
  credential.identity.device = id;
  return credential;
}

}  // namespace

Trust Replica::trust() const {
  const uint64_t confirmed = ManagersBoard::of(heads.header).confirmed;
  if (start() == 1 || confirmed == confirmation(*this, Trust::kSure)) return Trust::kSure;
  const bool is_vouched =
      heads.header.in_doubt_until == DeviceTime() || confirmed == confirmation(*this, Trust::kVouched);
  return is_vouched ? Trust::kVouched : Trust::kInDoubt;
}

Policy Replica::policy() const {
  Policy policy = ManagersBoard::of(heads.header).pool_policy();
  for (size_t head = 0; head < records.size(); ++head) {
    const PolicyRecord& record = records[head];
    const HeadPolicy settings{record.banned, record.key_floor, record.quota, order_of(record.fence)};
    if (settings != HeadPolicy()) policy.heads.emplace(static_cast<Head>(head), settings);
  }
  return policy;
}

DeviceTime latest_time(std::span<const Replica> copies) {
  DeviceTime latest{};
  for (const Replica& copy : copies) latest = std::max(latest, copy.heads.now);
  return latest;
}

// Both requests go on one link, and so to the same memory. Whoever attached before a ban is among the heads.
Task<Replica> read_replica(Channel& channel, const Layout& layout) {
  const std::array<Range, 2> ranges{{{layout.header.start, sizeof(ControlHeader)},
                                     {layout.policy.start, kMaxHeads * sizeof(PolicyRecord)}}};
  // What the header says of the records must have held before they were read.
  const auto standing = [](const ControlHeader& header) {
    const ManagersBoard board = ManagersBoard::of(header);
    return std::tuple(header.admitting != 0, board.pool_policy(), board.turns);
  };
  for (;;) {
    Future<Reply> policy = channel.load(ranges);
    Replica copy;
    copy.heads = co_await read_heads(channel, layout, kMaxHeads);
    const Reply reply = co_await policy;
    if (!reply.ok()) copy.heads = Heads{reply.status};
    if (!copy.ok()) co_return copy;
    copy.records = read_all<PolicyRecord>(ByteView(reply.payload).subspan(sizeof(ControlHeader)));
    if (standing(read_as<ControlHeader>(reply.payload)) == standing(copy.heads.header)) co_return copy;
  }
}

Task<> bring_bans(ManagerPort& port, Policy policy) {
  for (unsigned round = 1; round <= kMostRounds; ++round) {
    const Replica copy = co_await read_replica(port.reader, port.layout);
    // Counters of different foundings cannot be compared.
    if (!copy.serves() || ManagersBoard::of(copy.heads.header).founded != policy.founded) co_return;
    std::vector<Cas> writes = floor_missing(port.layout, copy, policy);
    if (writes.empty()) writes = bans_missing(port.layout, copy, policy);
    if (writes.empty()) {
      co_await send_fences_due(port, copy);
      co_return;
    }
    Channel channel = port.pinned(copy.heads.id, Purpose::kBulk);
    co_await channel.cas(writes);
  }
}

Cas change_share(const Layout& layout, Head head, Share seen, BlockCount limit) {
  return {layout.policy.at(raw(head)) + offsetof(PolicyRecord, share), seen.bits(),
          seen.changed_to(limit).bits()};
}

ManagerPort::ManagerPort(Runtime& runtime, const Site& where, const Credential& credential)
    : site(where),
      layout(where.blocks),
      reader(runtime, where.tcp(), for_memory(credential.for_purpose(Purpose::kBulk), kAnyMemory)),
      credential_(credential) {
  if (site.removed) reader.shut(Status::kRemoved, FenceCause::kNone);
}

Channel ManagerPort::pinned(DeviceId id, Purpose purpose) const {
  return {reader.runtime(), site.tcp(), for_memory(credential_.for_purpose(purpose), id)};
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

Replicas::Replicas(Runtime& runtime, const ManagersKey& managers_key, Head party, unsigned managers)
    : runtime_(runtime), credential_(managers_key.credential(party)), managers_(managers) {}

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
  Settlement settlement(*this, policy, credential_.identity.head, managers_);
  std::vector<Replica> copies = co_await settlement.run(std::move(veto));
  co_return copies;
}

}  // namespace tenure::control
