#include "control/pool/operator.h"

#include <fmt/core.h>

#include <algorithm>

#include "control/pool/allotments.h"
#include "control/pool/sweep.h"
#include "control/pool/within.h"

namespace tenure::control {
namespace {

constexpr Duration kRetry = 50ms;
constexpr int kReadingsToAnswer = 16;  // a manager answers only once it has settled with the slowest device

using Copies = std::vector<Replica>;

void check(Head head) {
  if (raw(head) >= kMaxHeads) {
    throw std::invalid_argument(
        fmt::format("there is no head {}: heads end at {}", raw(head), kMaxHeads - 1));
  }
}

uint32_t quota_value(std::optional<BlockCount> blocks) {
  if (blocks > kMaxPoolBlocks) throw std::invalid_argument("a quota cannot be larger than 128 TiB");
  return blocks ? *blocks + 1 : 0;
}

// Gives `value` to the setting that `in` finds.
Change assignment(auto in, uint32_t value) {
  return {.setting = in, .numbered = [=](Setting /*held*/, const Copies& /*copies*/, uint32_t counter) {
            return Setting(counter, raw(kOperator), value);
          }};
}

Change assignment(Head head, Setting HeadPolicy::*field, uint32_t value) {
  check(head);
  return assignment([=](Policy& policy) -> Setting& { return policy.heads[head].*field; }, value);
}

// Gives one order to fence. A device may take that for carried out, if it has a rival's order with as high a
// counter, or an older birth than the command knew of. That device alone is then fenced directly.
class FenceOrder {
 public:
  FenceOrder(const Runtime& runtime, Head head, FenceCause cause)
      : runtime_(runtime), head_(head), cause_(cause) {
    check(head);
  }

  void give(Policy& policy, const Copies& copies) {
    Setting& order = policy.heads[head_].fence;
    const Duration elapsed = targets_.empty() ? 0s : runtime_.now() - began_;
    if (targets_.empty()) order = policy.successor(order, raw(cause_), 0);
    targets_.resize(copies.size());
    for (size_t device = 0; device < copies.size(); ++device) {
      const Heads& heads = copies[device].heads;
      if (heads.ok() && targets_[device].id != heads.id)
        targets_[device] = {heads.id, current_at_start(heads, elapsed)};
    }
  }

  std::optional<Fence> missing(size_t device, const Replica& copy) const {
    if (!copy.ok()) return std::nullopt;
    const Tenancy<Incarnation> tenancy = copy.heads.of(head_).tenancy;
    // The old key may have attached since the start, and the device spares a newer one.
    if (cause_ == FenceCause::kKeyRevoked && tenancy.in_use())
      return Fence{tenancy.number(), Fence::kIfRevoked, head_, cause_};
    const Incarnation target = targets_[device].incarnation;
    const bool is_tied = copy.records[raw(head_)].fence.value() == static_cast<uint32_t>(raw(target));
    if (is_tied || tenancy.fenced_through() >= target) return std::nullopt;
    return Fence{target, 0, head_, cause_};
  }

 private:
  struct Target {
    DeviceId id{};
    Incarnation incarnation{};
  };

  // A device that was away at first may have been fenced since the start, or have new memory.
  Incarnation current_at_start(const Heads& heads, Duration elapsed) const {
    const auto is_since = [&](DeviceTime time) { return time <= heads.now && time > heads.now - elapsed; };
    const HeadRecord record = heads.of(head_);
    const bool has_ended = is_since(record.fenced_at) || is_since(ManagersBoard::of(heads.header).born_at);
    return has_ended ? Incarnation{} : record.tenancy.number();
  }

  const Runtime& runtime_;
  const Head head_;
  const FenceCause cause_;
  const Instant began_ = runtime_.now();
  std::vector<Target> targets_;
};

void refuse_if_left(Policy policy, Head head, uint32_t holder) {
  if (std::max(policy.members[head].holder(), holder_of(policy.heads[head].key_floor.value())) <= holder)
    return;
  throw std::runtime_error(
      fmt::format("the host that cluster.toml has on head {} has left the pool. Bring this folder up to "
                  "date, or finish its removal",
                  raw(head)));
}

}  // namespace

Operator::Operator(Runtime& runtime, std::span<const Site> sites, const ManagersKey& managers_key)
    : runtime_(runtime), replicas_(runtime, managers_key, kOperator) {
  replicas_.extend(sites);
}

Task<ChangeOutcome> Operator::fence(Head head, FenceCause cause, Duration timeout) {
  const auto order = std::make_shared<FenceOrder>(runtime_, head, cause);
  return change({.at_once = std::bind_front(&FenceOrder::give, order),
                 .fence_missing = std::bind_front(&FenceOrder::missing, order),
                 .needs_managers = false},
                timeout);
}

Task<ChangeOutcome> Operator::ban(Head head, Duration timeout) {
  Change what = assignment(head, &HeadPolicy::banned, 1);
  what.at_once = [=](Policy& policy, const Copies& /*copies*/) {
    Setting& banned = policy.heads[head].banned;
    banned = std::max(banned, {banned.counter(), banned.author(), 1});
  };
  return change(std::move(what), timeout);
}

Task<ChangeOutcome> Operator::unban(Head head, Duration timeout) {
  return change(assignment(head, &HeadPolicy::banned, 0), timeout);
}

Task<ChangeOutcome> Operator::set_member(Head head, uint32_t holder, bool is_member, Duration timeout) {
  check(head);
  // The word is no Setting, so the change works on a copy in that form.
  const auto copy = std::make_shared<Setting>();
  const auto setting = [=](Policy& policy) -> Setting& {
    const MemberSetting held = policy.membership(head);
    return *copy = held.holder() == holder ? held.setting() : Setting();
  };
  const auto end = [=](Policy& policy, const Copies& /*copies*/) {
    const Setting wanted(setting(policy).counter(), 0, 1);
    policy.members[head] = std::max(policy.members[head], MemberSetting::of(holder, wanted));
  };
  Change what{.setting = setting};
  what.numbered = [=](Setting /*held*/, const Copies& /*copies*/, uint32_t counter) {
    return Setting(counter, 0, is_member ? 0 : 1);
  };
  if (!is_member) what.at_once = end;
  what.afterwards = [=](Policy& policy, const Copies& /*copies*/) {
    policy.members[head] = std::max(policy.members[head], MemberSetting::of(holder, *copy));
  };
  what.veto = [=](const Policy& policy) { refuse_if_left(policy, head, holder); };
  return change(std::move(what), timeout);
}

Task<ChangeOutcome> Operator::set_rules(uint64_t id, const RuledNamespace& wanted, Replicas::Veto veto,
                                        Duration timeout) {
  std::vector fields{&NamespaceRules::limit, &NamespaceRules::floor, &NamespaceRules::max_age};
  std::erase_if(fields, [&](auto field) { return (wanted.rules.*field).counter() == 0; });
  // All get one counter. The change follows the first, in a copy, so that a failure takes no place.
  const auto made = std::make_shared<RuledNamespace>(wanted.name);
  const auto copy = std::make_shared<Setting>();
  Change what{.setting = [=, first = fields.at(0)](Policy& policy) -> Setting& {
    return *copy = policy.namespaces.contains(id) ? policy.namespaces[id].rules.*first : Setting();
  }};
  what.numbered = [=](Setting /*held*/, const Copies& /*copies*/, uint32_t counter) {
    for (const auto field : fields)
      made->rules.*field = {counter, raw(kOperator), (wanted.rules.*field).value()};
    return made->rules.*fields[0];
  };
  what.afterwards = [=](Policy& policy, const Copies& /*copies*/) { policy.merge(id, *made); };
  what.veto = std::move(veto);
  return change(std::move(what), timeout);
}

Task<ChangeOutcome> Operator::set_quota(Head head, std::optional<BlockCount> blocks, Duration timeout) {
  return change_quota(head, assignment(head, &HeadPolicy::quota, quota_value(blocks)), timeout);
}

Task<ChangeOutcome> Operator::set_default_quota(std::optional<BlockCount> blocks, Duration timeout) {
  Change what = assignment(&Policy::default_quota, quota_value(blocks));
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) what.limited.push_back(head);
  return change(std::move(what), timeout);
}

Task<ChangeOutcome> Operator::set_drained(Head head, bool drained, Duration timeout) {
  return change_quota(head, assign_drain(head, drained, raw(kOperator)), timeout);
}

Task<ChangeOutcome> Operator::revoke_keys(Head head, uint32_t generation, Duration timeout) {
  const auto order = std::make_shared<FenceOrder>(runtime_, head, FenceCause::kKeyRevoked);
  auto edit = [=](Policy& policy, const Copies& copies) {
    Setting& floor = policy.heads[head].key_floor;
    // The old key is revoked before the fence. Otherwise it could attach again after the incarnation that the
    // fence is for.
    const Setting before = std::exchange(floor, std::max(floor, Setting(0, 0, generation)));
    if (floor == before) order->give(policy, copies);
  };
  return change({.at_once = std::move(edit), .fence_missing = std::bind_front(&FenceOrder::missing, order)},
                timeout);
}

Task<ChangeOutcome> Operator::set_duty(DeviceIndex device, Duty duty, Duration timeout) {
  return change(assign_duty(device, duty, raw(kOperator)), timeout);
}

Task<ChangeOutcome> Operator::remove(DeviceIndex device, DeviceTime now) {
  Change what = assign_duty(device, Duty::kRemoved, raw(kOperator));
  const uint32_t second = std::chrono::ceil<std::chrono::seconds>(now.time_since_epoch()).count();
  what.afterwards = [=](Policy& policy, const Copies& /*copies*/) {
    auto& [duty, moment] = policy.devices.at(raw(device));
    moment = std::max(moment, {duty.counter(), duty.author(), second});
  };
  return change(std::move(what), kTimeout);
}

Task<ChangeOutcome> Operator::name_servers(std::bitset<kMaxDevices> devices, Duration timeout) {
  const auto name = [devices](Policy& policy, const Copies& copies) {
    for (size_t device = 0; device < copies.size(); ++device) {
      const Roll& roll = copies[device].roll;
      if (devices[device] && roll.readiness == Readiness::kUnnamed && !policy.may_serve(device, roll.server))
        policy.servers[device] = renamed(policy.servers[device], roll.server);
    }
  };
  return change({.at_once = name, .needs_policy = false}, timeout);
}

Task<ChangeOutcome> Operator::drain_for_removal(Head head) {
  return change_quota(head, assign_drain(head, true, kRemoval), kTimeout);
}

Task<ChangeOutcome> Operator::drain_for_removal(DeviceIndex device) {
  return change(assign_duty(device, Duty::kDraining, kRemoval), kTimeout);
}

void Operator::refuse_to_undo_removal(const Policy& policy, Head head) const {
  if (!policy.heads.contains(head) || !is_anothers_removal(policy.heads.at(head).quota)) return;
  throw std::runtime_error(fmt::format(
      "head {0} is being removed. If that was interrupted, finish it with `tenure host remove {0}`, "
      "or call it off with `tenure quota {0} SIZE --force`",
      raw(head)));
}

void Operator::refuse_to_undo_removal(const Policy& policy, DeviceIndex device) const {
  const Setting duty = policy.devices.at(raw(device)).duty;
  // Agents never come back to a device that they have seen removed.
  if (duty.value() == raw(Duty::kRemoved)) {
    throw std::runtime_error(
        fmt::format("the pool has removed device {0} for good; finish that with `tenure device remove {0}`",
                    raw(device)));
  }
  if (!is_anothers_removal(duty)) return;
  throw std::runtime_error(fmt::format(
      "device {0} is being removed. If that was interrupted, finish it with `tenure device remove "
      "{0}`, or call it off with `tenure device undrain {0} --force`",
      raw(device)));
}

Task<ChangeOutcome> Operator::set_silence(Duration silence, Duration timeout) {
  if (silence < kShortestSilence || silence > kLongestSilence) {
    throw std::invalid_argument("the silence timeout must be from 1 second to 24 hours");
  }
  const auto setting = [=](Policy& policy) -> Setting& { return policy.pool.silence_ms; };
  return change(assignment(setting, silence / 1ms), timeout);
}

Task<ChangeOutcome> Operator::suspend_silence(Duration period, Duration timeout) {
  if (period < 0s || period > kLongestSilence) {
    throw std::invalid_argument("a suspension lasts at most 24 hours");
  }
  const auto end_on = [this, period, ends = runtime_.now() + period](const Replica& copy) -> uint32_t {
    const DeviceTime end = copy.heads.now + (ends - runtime_.now());
    return period == 0s ? 0 : std::chrono::ceil<std::chrono::seconds>(end.time_since_epoch()).count();
  };
  Change what{.setting = [](Policy& policy) -> Setting& { return policy.pool.suspended_until; }};
  // The devices' clocks may differ. One that is away gets the end by the first clock that was seen.
  what.numbered = [=](Setting /*held*/, const Copies& copies, uint32_t counter) {
    return Setting(counter, raw(kOperator), end_on(*std::ranges::find_if(copies, &Replica::has_policy)));
  };
  what.afterwards = [=](Policy& policy, const Copies& copies) {
    const Setting order = policy.pool.suspended_until;
    for (size_t device = 0; device < copies.size(); ++device) {
      Setting& own = policy.devices[device].suspended_until;
      if (!copies[device].ok() || policy.removes(device) || own.counter() == order.counter()) continue;
      own = {order.counter(), order.author(), end_on(copies[device])};
    }
  };
  return change(std::move(what), timeout);
}

Task<Status> Operator::sweep(DeviceIndex device, Head head) {
  for (;;) {
    const Heads seen = co_await heads(device);
    if (!seen.ok() || seen.of(head).stale == 0) co_return seen.status;
    Channel bulk = port(device).pinned(seen.id, Purpose::kBulk);
    const Swept swept = co_await sweep_heads(bulk, port(device).layout, seen);
    if (swept.freed == 0) co_await sleep(runtime_, kRetry);  // a take's lease may have yet to end
  }
}

Setting Operator::own_drain(Setting drain) {
  if (is_of_a_removal(drain)) overruled_ = std::max(overruled_, drain);
  return drain;
}

Change Operator::assign_drain(Head head, bool drained, uint8_t author) {
  check(head);
  Change what{.setting = [=](Policy& policy) -> Setting& { return policy.heads[head].quota; },
              .builds_on_held = true};
  what.numbered = [=, this](Setting quota, const Copies& /*copies*/, uint32_t counter) {
    const uint32_t own = quota.value() & ~HeadPolicy::kDrained;
    return own_drain({counter, author, drained ? own | HeadPolicy::kDrained : own});
  };
  if (!drained) return what;
  what.at_once = [=, this](Policy& policy, const Copies& /*copies*/) {
    Setting& quota = policy.heads[head].quota;
    quota =
        own_drain({quota.counter(), std::max(quota.author(), author), quota.value() | HeadPolicy::kDrained});
  };
  return what;
}

// A look beforehand would not do: a change that was made from an earlier reading can have the higher counter.
// But each write to a device is conditional on a reading, and so on a veto.
Task<ChangeOutcome> Operator::change_quota(Head head, Change what, Duration timeout) {
  what.limited = {head};
  what.veto = [=, this](const Policy& policy) { refuse_to_undo_removal(policy, head); };
  return change(std::move(what), timeout);
}

Change Operator::assign_duty(DeviceIndex device, Duty duty, uint8_t author) {
  Change what{.setting = [=](Policy& policy) -> Setting& { return policy.devices.at(raw(device)).duty; },
              .needs_policy = duty != Duty::kRemoved};
  what.numbered = [=, this](Setting /*held*/, const Copies& /*copies*/, uint32_t counter) {
    return own_drain({counter, author, raw(duty)});
  };
  if (duty != Duty::kServing) {
    what.at_once = [=, this](Policy& policy, const Copies& copies) {
      // An added device that has yet to answer is the pool's from now on, so that caches wait for its room.
      policy.pool.split = std::max(policy.pool.split, Setting(0, 0, copies.size()));
      Setting& held = policy.devices.at(raw(device)).duty;
      held = own_drain(
          {held.counter(), std::max(held.author(), author), std::max<uint32_t>(held.value(), raw(duty))});
    };
  }
  if (duty != Duty::kRemoved)
    what.veto = [=, this](const Policy& policy) { refuse_to_undo_removal(policy, device); };
  return what;
}

Task<ChangeOutcome> Operator::change(Change what, Duration timeout) {
  if (named_host_) {
    what.veto = [host = *named_host_, own = std::move(what.veto)](const Policy& policy) {
      refuse_if_left(policy, host.first, host.second);
      if (own) own(policy);
    };
  }
  ChangeOutcome outcome;
  for (const unsigned device : cluster::in_pool(replicas_.sites()))
    outcome.unreached.push_back({DeviceIndex{} + device});
  const Instant last = runtime_.now() + timeout + overtime_;
  Task<bool> pursuit = pursue(replicas_, std::move(what), outcome);
  for (Instant gives_up = runtime_.now() + timeout;;) {
    Task<std::optional<bool>> wait = within(runtime_, kRetry, end_of(pursuit));
    const std::optional<bool> ended = co_await wait;
    const Instant now = runtime_.now();
    if (ended || now >= last || (!outcome.unhindered && now >= gives_up + kReadingsToAnswer * outcome.lag))
      co_return outcome;
    // It learns only that much later that a manager is away.
    if (outcome.unhindered) gives_up = std::max(gives_up, now + timeout - Question::kListening);
  }
}

Task<bool> Operator::move_quota(Head head, DeviceIndex device, BlockCount blocks) {
  Policy policy;
  const Copies copies = co_await replicas_.settle(policy);
  BlockCount held = 0;
  for (const Replica& copy : copies) {
    if (!copy.serves() && !copy.heads.is_removed()) co_return false;
    held += copy.heads.of(head).charged();
  }
  if (held + blocks > policy.limit(head).value_or(0)) co_return false;
  const Heads& there = copies[raw(device)].heads;
  const AddWant want{there.now + AddWant::kLasts, static_cast<uint32_t>(there.of(head).charged() + blocks),
                     head};
  std::ignore =
      port(device).reader.store(port(device).layout.header.start + AddWant::offset_of(head), bytes_of(want));
  QuotaWants wants;
  wants.emplace(head, QuotaWant{blocks, raw(device)});
  Task<bool> round = allot(replicas_, policy, copies, std::vector(1, head), wants);
  co_await round;
  co_return true;
}

}  // namespace tenure::control
