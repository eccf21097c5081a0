#include "control/pool/operator.h"

#include <fmt/core.h>

#include <algorithm>

#include "control/pool/shares.h"
#include "control/pool/sweep.h"
#include "control/pool/within.h"

namespace tenure::control {
namespace {

constexpr Duration kRetry = 50ms;
constexpr Duration kDiskPoll = 10ms;
constexpr Duration kDiskPatience = 500ms;
constexpr Duration kLongestOvertime = 60s;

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

// Gives a setting a value. It does so again if a device that returns turns out to have a higher counter.
class Assignment {
 public:
  explicit Assignment(uint8_t author = raw(kOperator)) : author_(author) {}

  // Returns whether it changed the setting.
  bool apply(const Policy& policy, Setting& setting, uint32_t value) {
    const bool stands = made_ && setting.value() == value && setting.author() == author_ &&
                        setting.counter() > policy.pool.counter_floor.counter();
    if (!stands) setting = policy.successor(setting, author_, value);
    made_ = true;
    return !stands;
  }

 private:
  uint8_t author_;
  bool made_ = false;
};

// An edit that gives `value` to the setting that `in` finds.
auto assign(auto in, uint32_t value) {
  return [=, assignment = Assignment()](Policy& policy, const Copies& /*copies*/) mutable {
    assignment.apply(policy, std::invoke(in, policy), value);
  };
}

auto assign(Head head, Setting HeadPolicy::*field, uint32_t value) {
  check(head);
  return assign([=](Policy& policy) -> Setting& { return policy.heads[head].*field; }, value);
}

// Agents vouch wrongly for a restored device if they were away for all of its lost past, which an absent
// manager's disk may have. So the first change after such a start leaps. REQUIRES: every device was reached.
void outrank_a_lost_past(Policy& policy, const Copies& copies) {
  uint32_t starts = 0;
  for (const Replica& copy : copies) {
    if (!copy.serves()) continue;
    if (copy.trust() == Trust::kSure) return;
    starts = starts * 31 + static_cast<uint32_t>(copy.start() % 0xFFFFFFFB);
  }
  if (policy.pool.counter_floor.value() != starts) policy.leap(starts, latest_time(copies));
}

// Orders one fence. It orders another only if a rival's order, with as high a counter, took its place on some
// device and was tied to an incarnation that had already ended, or was a revocation that spared the host.
class FenceOrder {
 public:
  FenceOrder(const Runtime& runtime, Head head, FenceCause cause)
      : runtime_(&runtime), head_(head), cause_(cause) {
    check(head);
  }

  void operator()(Policy& policy, const Copies& copies) {
    const bool first = baselines_.empty();
    baselines_.resize(copies.size());
    bool overtaken = false;
    for (size_t device = 0; device < copies.size(); ++device) {
      const Replica& copy = copies[device];
      if (!copy.ok() || raw(head_) >= copy.heads.records.size()) continue;
      Baseline& baseline = baselines_[device];
      if (baseline.id != copy.heads.id) baseline = {copy.heads.id, current_at_start(copy.heads)};
      const uint32_t tied_to = copy.records[raw(head_)].fence.value();
      const bool is_spared = tied_to == kTiedToNone && cause_ != FenceCause::kKeyRevoked &&
                             copy.heads.of(head_).tenancy.fenced_through() < baseline.incarnation;
      overtaken |= is_spared || tied_to < static_cast<uint32_t>(raw(baseline.incarnation));
    }
    elapsed_ = runtime_->now() - began_;
    if (!first && !overtaken) return;
    Setting& order = policy.heads[head_].fence;
    order = policy.successor(order, raw(cause_), 0);
  }

 private:
  struct Baseline {
    DeviceId id{};
    Incarnation incarnation{};  // the order must be tied to this one or a later one
  };

  // On a device that was away at first, a manager may have been quicker. Any fence since the start will do.
  Incarnation current_at_start(const Heads& heads) const {
    const HeadRecord& record = heads.records[raw(head_)];
    return heads.now - record.fenced_at < elapsed_ ? Incarnation{} : record.tenancy.number();
  }

  const Runtime* runtime_;
  Head head_;
  FenceCause cause_;
  Instant began_ = runtime_->now();
  Duration elapsed_{};  // at the last call, and so before the copies were read
  std::vector<Baseline> baselines_;
};

Task<bool> end_of(Task<bool>& task) {
  const bool result = co_await task;
  co_return result;
}

}  // namespace

std::string ChangeOutcome::shortfall() const {
  if (unhindered && !complete()) return "Every device answers, but the time ran out; run the command again.";
  std::string text;
  for (const Unreached& device : unreached) {
    text += fmt::format("device {}: {}. ", raw(device.device), explain(device.why));
  }
  if (!recorded) return text + "No device is known to have the change; run the command again.";
  if (!unreached.empty()) text += "The other devices have the change, and the managers will finish it. ";
  if (unshared && unreached.empty()) text += "The quota is not yet shared out; the managers will finish it. ";
  if (!saved) {
    text += "No manager has saved it, so it would not outlive the devices' memory; start a manager. ";
  }
  if (in_doubt) {
    text +=
        "A device has restarted, and neither an agent nor every manager has shown that its policy is the "
        "latest, so the change could be undone; start every manager, upgrade any of 0.3.0, and run the "
        "command again. ";
  }
  if (!text.empty()) text.pop_back();
  return text;
}

Operator::Operator(Runtime& runtime, std::span<const Site> sites, const ManagersKey& managers_key)
    : runtime_(runtime), replicas_(runtime, managers_key, kOperator) {
  replicas_.extend(sites);
}

Task<ChangeOutcome> Operator::fence(Head head, FenceCause cause, Duration timeout) {
  return change(FenceOrder(runtime_, head, cause), false, timeout);
}

Task<ChangeOutcome> Operator::ban(Head head, Duration timeout) {
  return change(assign(head, &HeadPolicy::banned, 1), true, timeout);
}

Task<ChangeOutcome> Operator::unban(Head head, Duration timeout) {
  return change(assign(head, &HeadPolicy::banned, 0), true, timeout);
}

Task<ChangeOutcome> Operator::set_quota(Head head, std::optional<BlockCount> blocks, Duration timeout) {
  return change_quota(head, assign(head, &HeadPolicy::quota, quota_value(blocks)), timeout);
}

Task<ChangeOutcome> Operator::set_default_quota(std::optional<BlockCount> blocks, Duration timeout) {
  std::vector<Head> all;
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) all.push_back(head);
  return change(assign(&Policy::default_quota, quota_value(blocks)), true, timeout, std::move(all));
}

Task<ChangeOutcome> Operator::set_drained(Head head, bool drained, Duration timeout) {
  return change_quota(head, assign_drain(head, drained, raw(kOperator)), timeout);
}

Task<ChangeOutcome> Operator::revoke_keys(Head head, uint32_t generation, Duration timeout) {
  auto edit = [=, order = FenceOrder(runtime_, head, FenceCause::kKeyRevoked)](Policy& policy,
                                                                               const Copies& copies) mutable {
    Setting& floor = policy.heads[head].key_floor;
    // The old key is revoked before the fence. Otherwise it could attach again after the incarnation that the
    // fence is for.
    const Setting before = std::exchange(floor, std::max(floor, Setting(0, 0, generation)));
    if (floor == before) order(policy, copies);
  };
  return change(std::move(edit), true, timeout);
}

Task<ChangeOutcome> Operator::set_duty(DeviceIndex device, Duty duty, Duration timeout) {
  return change_duty(device, duty, raw(kOperator), timeout);
}

Task<ChangeOutcome> Operator::drain_for_removal(Head head) {
  return change_quota(head, assign_drain(head, true, kRemoval), kTimeout);
}

Task<ChangeOutcome> Operator::drain_for_removal(DeviceIndex device) {
  return change_duty(device, Duty::kDraining, kRemoval, kTimeout);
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
  return change(assign(setting, silence / 1ms), true, timeout);
}

Task<ChangeOutcome> Operator::suspend_silence(Duration period, Duration timeout) {
  if (period < 0s || period > kLongestSilence) {
    throw std::invalid_argument("a suspension lasts at most 24 hours");
  }
  // The devices' clocks may differ. One that is away gets the end by the first clock that was seen.
  auto edit = [this, period, ends = runtime_.now() + period, assignment = Assignment(),
               until = std::optional<uint32_t>()](Policy& policy, const Copies& copies) mutable {
    const auto end_on = [&](const Replica& copy) -> uint32_t {
      const DeviceTime end = copy.heads.now + (ends - runtime_.now());
      return period == 0s ? 0 : std::chrono::ceil<std::chrono::seconds>(end.time_since_epoch()).count();
    };
    if (!until) until = end_on(*std::ranges::find_if(copies, &Replica::serves));
    Setting& order = policy.pool.suspended_until;
    assignment.apply(policy, order, *until);
    for (size_t device = 0; device < copies.size(); ++device) {
      Setting& own = policy.devices[device].suspended_until;
      if (!copies[device].ok() || own.counter() == order.counter()) continue;
      own = {order.counter(), order.author(), end_on(copies[device])};
    }
  };
  return change(edit, true, timeout);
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

void Operator::note_own(Setting made) {
  if (is_of_a_removal(made)) overruled_ = std::max(overruled_, made.counter());
}

Operator::Edit Operator::assign_drain(Head head, bool drained, uint8_t author) {
  check(head);
  return [=, this, assignment = Assignment(author)](Policy& policy, const Copies& /*copies*/) mutable {
    Setting& quota = policy.heads[head].quota;
    const uint32_t own = quota.value() & ~HeadPolicy::kDrained;
    if (assignment.apply(policy, quota, drained ? own | HeadPolicy::kDrained : own)) note_own(quota);
  };
}

// A look beforehand would not do: a change that was made from an earlier reading can have the higher counter.
// But each write to a device is conditional on a reading, and so on a veto.
Task<ChangeOutcome> Operator::change_quota(Head head, Edit edit, Duration timeout) {
  return change(std::move(edit), true, timeout, {head},
                [=, this](const Policy& policy) { refuse_to_undo_removal(policy, head); });
}

Task<ChangeOutcome> Operator::change_duty(DeviceIndex device, Duty duty, uint8_t author, Duration timeout) {
  auto edit = [=, this, assignment = Assignment(author)](Policy& policy, const Copies& /*copies*/) mutable {
    Setting& setting = policy.devices.at(raw(device)).duty;
    if (assignment.apply(policy, setting, raw(duty))) note_own(setting);
  };
  return change(edit, true, timeout, {}, [=, this](const Policy& policy) {
    if (duty != Duty::kRemoved) refuse_to_undo_removal(policy, device);
  });
}

Task<ChangeOutcome> Operator::change(Edit edit, bool needs_disk, Duration timeout, std::vector<Head> limited,
                                     Replicas::Veto veto) {
  ChangeOutcome outcome;
  for (const unsigned device : cluster::in_pool(replicas_.sites()))
    outcome.unreached.push_back({DeviceIndex{} + device});
  const Instant last = runtime_.now() + timeout + kLongestOvertime;
  Task<bool> pursuit = pursue(std::move(edit), needs_disk, limited, std::move(veto), outcome);
  for (Duration limit = timeout;; limit = kRetry) {
    Task<std::optional<bool>> wait = within(runtime_, limit, end_of(pursuit));
    const std::optional<bool> ended = co_await wait;
    if (ended || !outcome.unhindered || runtime_.now() >= last) co_return outcome;
  }
}

Task<bool> Operator::pursue(Edit edit, bool needs_disk, std::vector<Head> limited, Replicas::Veto veto,
                            ChangeOutcome& outcome) {
  Policy policy;
  bool saved = false;
  bool asked_in_vain = false;
  bool has_reread = !needs_disk;
  for (;;) {
    const Copies copies = co_await replicas_.settle(policy, veto);
    if (!policy.pool.fits(copies.size())) {
      throw std::runtime_error(
          fmt::format("the pool has {} devices, but cluster.toml lists {}; bring it up to date",
                      policy.pool.split.value(), copies.size()));
    }
    outcome.unreached.clear();
    for (size_t device = 0; device < copies.size(); ++device) {
      const Status why = copies[device].ok() ? Status::kNotReady : copies[device].heads.status;
      if (!copies[device].serves() && why != Status::kRemoved)
        outcome.unreached.push_back({static_cast<DeviceIndex>(device), why});
    }
    outcome.unhindered = outcome.unreached.empty() && !outcome.in_doubt && !asked_in_vain;
    // Only a device that has the policy can tell which counter comes next.
    if (std::ranges::any_of(copies, &Replica::serves)) {
      const Policy before = policy;
      if (needs_disk && outcome.unreached.empty()) outrank_a_lost_past(policy, copies);
      edit(policy, copies);
      if (policy != before) {
        outcome.saved = saved = false;
        outcome.unshared = !limited.empty();
        continue;
      }
      outcome.recorded = true;
      if (outcome.unshared) {
        const bool ended = co_await share_out(replicas_, policy, copies, limited);
        outcome.unshared = !ended || !outcome.unreached.empty();
      }
      outcome.in_doubt = needs_disk && std::ranges::any_of(copies, [](const Replica& copy) {
                           return copy.serves() && copy.in_doubt();
                         });
      if (!saved) saved = !needs_disk && outcome.unreached.empty();
      if (!saved) saved = co_await ask_for_disk(copies);
      asked_in_vain = !saved;
      outcome.unhindered &= saved;
      // The manager that saved it may have had a change that the devices have lost. This is done only once,
      // or two commands for one setting would overwrite each other until they timed out.
      if (saved && !std::exchange(has_reread, true)) continue;
      outcome.saved = saved;
      if (outcome.complete()) co_return true;
    }
    co_await sleep(runtime_, kRetry);
  }
}

Task<bool> Operator::move_quota(Head head, DeviceIndex device, BlockCount blocks) {
  Policy policy;
  const Copies copies = co_await replicas_.settle(policy);
  BlockCount held = 0;
  for (const Replica& copy : copies) {
    if (!copy.serves() && !copy.heads.is_removed()) co_return false;
    held += copy.heads.of(head).owned + copy.heads.of(head).offered;
  }
  if (held + blocks > policy.limit(head).value_or(0)) co_return false;
  const Heads& there = copies[raw(device)].heads;
  const AddWant want{there.now + AddWant::kLasts,
                     static_cast<uint32_t>(there.of(head).owned + there.of(head).offered + blocks), head};
  std::ignore =
      port(device).reader.store(port(device).layout.header.start + AddWant::offset_of(head), bytes_of(want));
  QuotaWants wants;
  wants.emplace(head, QuotaWant{blocks, raw(device)});
  Task<bool> round = share_out(replicas_, policy, copies, std::vector(1, head), wants);
  co_await round;
  co_return true;
}

// Managers have no address, so they learn of the question through a device, and answer it there.
Task<bool> Operator::ask_for_disk(const Copies& copies) {
  const auto copy = std::ranges::find_if(copies, &Replica::serves);
  const ManagerPort& port = replicas_.ports()[copy - copies.begin()];
  Channel channel = port.pinned(copy->heads.id, Purpose::kBulk);
  const DeviceTime asked = copy->heads.now;
  Reply reply =
      co_await channel.store(ManagersBoard::at(port.layout, offsetof(ManagersBoard, asked)), bytes_of(asked));
  for (const DeviceTime end = reply.now + kDiskPatience; reply.ok() && reply.now < end;) {
    co_await sleep(runtime_, kDiskPoll);
    reply = co_await channel.load(ManagersBoard::at(port.layout, offsetof(ManagersBoard, saved)),
                                  sizeof(DeviceTime));
    if (reply.ok() && read_as<DeviceTime>(reply.payload) >= asked) co_return true;
  }
  co_return false;
}

}  // namespace tenure::control
