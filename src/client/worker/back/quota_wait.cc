#include "client/worker/back/quota_wait.h"

#include "client/worker/head_reading.h"

namespace tenure::worker {
namespace {

constexpr Duration kQuotaLook = 500us;      // for each device: busy siblings soon use up what was moved
constexpr Duration kQuotaPatience = 800ms;  // so that a refusal still comes within a second
constexpr Duration kSilenceLook = 25ms;
constexpr Duration kLongestTrip = 1s;  // that is allowed for, since a want hides the worker's other claims

Task<> end_if_silent(const Channel& channel, Instant from, std::function<void(Reply)> end) {
  Runtime& runtime = channel.runtime();
  co_await sleep(runtime, std::max<Duration>(from - runtime.now(), kSilenceLook));
  while (!channel.seems_down()) co_await sleep(runtime, kSilenceLook);
  end({Status::kBroken});
}

// After `patient_until` it waits for a device that is slow, but not for one that is silent.
Task<Reply> read_quota(std::shared_ptr<DeviceTenancy> tenancy, Instant patient_until) {
  Channel& channel = tenancy->session.claims();
  Future<Reply> reading = channel.load(HeadReading::ranges(tenancy->session));
  const Task<> watching = end_if_silent(channel, patient_until, reading.setter());
  Reply reply = co_await reading;
  co_return reply;
}

// None has been away for longer than a short stall.
bool all_may_answer(const Router& router) {
  return std::ranges::all_of(members(router.serving() & ~router.answering()), [&](size_t device) {
    return router.is_live(device) ? router.tenancy(device)->session.late_for() < kShortStall
                                  : router.is_rejoining(device);
  });
}

Duration longest_trip(const Router& router) {
  Duration longest{};
  for (const size_t device : members(router.live()))
    longest = std::max(longest, router.tenancy(device)->session.claims().waits().lasting());
  return std::min(longest, kLongestTrip);
}

}  // namespace

Task<QuotaWait::Prospect> QuotaWait::look(Want want, Instant end, std::map<size_t, BlockCount> earlier) {
  const BlockCount blocks = want.blocks;
  const DeviceSet silent = router_.serving() & ~router_.answering();
  looked_ = router_.runtime().now();
  std::vector<std::pair<size_t, Task<Reply>>> readings;
  for (const size_t device : members(router_.answering())) {
    readings.emplace_back(device, read_quota(router_.tenancy(device), end));
  }
  control::Policy policy;
  const bool is_first = earlier.empty();
  BlockCount held = 0;
  for (const size_t device : members(silent)) held += router_.held(device);
  bool has_all = silent.none();
  bool grants = false;
  std::optional<size_t> place;
  for (auto& [device, task] : readings) {
    const Reply reply = co_await task;
    has_all &= reply.ok();
    if (!reply.ok()) continue;
    const auto reading = HeadReading::of(reply.payload);
    policy.merge(reading.quota());
    const BlockCount here = reading.held();
    held += std::min(here, earlier.try_emplace(device, here).first->second);
    if (reading.header.free < blocks || reading.header.is_draining()) continue;
    if (want.runs_on && !(*want.runs_on)[device]) continue;
    grants |= here + blocks <= reading.policy.allotment.limit();
    if (reading.is_tended(reply.now)) place = place.value_or(device);
  }
  quota_ = policy.limit(Head{}).value_or(has_all ? 0 : quota_);
  if (grants) co_return Prospect::kNow;
  // The devices are not read at one moment, so a sibling that moved between two of them may count twice.
  if (place && held + blocks > quota_ && blocks <= quota_ && is_first) {
    Task<Prospect> again = look(want, end, std::move(earlier));
    const Prospect prospect = co_await again;
    co_return prospect;
  }
  // The parts move only while every device answers the managers, who have more patience with a slow one.
  const bool would_help = place && held + blocks <= quota_;
  if (would_help) demand_.want_quota(blocks, want.runs_on ? place : std::nullopt, longest_trip(router_));
  if (!has_all) co_return Prospect::kUnknown;
  co_return would_help ? Prospect::kAfterAMove : Prospect::kNone;
}

Task<bool> QuotaWait::may_be_above(BlockCount quota) {
  const DeviceSet usable = router_.usable();
  if (usable.none()) co_return true;
  const size_t home = home_of(router_.grant().head, router_.devices());
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(usable[home] ? home : *members(usable));
  // Without an answer the devices judge the claim, so time is left for that.
  Task<Reply> reading = read_quota(tenancy, router_.runtime().now() + kQuotaPatience / 2);
  const Reply reply = co_await reading;
  co_return !reply.ok() || HeadReading::of(reply.payload).quota().limit(Head{}).value_or(quota + 1) > quota;
}

void QuotaWait::ask(BlockCount blocks) {
  if (router_.serving().count() == 1 || asking_.running()) return;
  const Instant now = router_.runtime().now();
  if (now >= looked_ + kQuotaPatience) asking_ = look({blocks}, now + kQuotaPatience, {}).in_background();
}

Task<bool> QuotaWait::await(Want want) {
  Runtime& runtime = router_.runtime();
  const Instant end = runtime.now() + kQuotaPatience;
  const BlockCount at_stake = std::max(want.blocks, beyond(held_when_refused_, router_.held()));
  const bool routine =
      !want.insists && runtime.now() < refused_ + kQuotaPatience && at_stake < always_waits_from(quota_);
  for (bool again = !routine || runtime.now() >= looked_ + kQuotaPatience; again;) {
    Task<Prospect> looking = look(want, end, {});
    const Prospect prospect = co_await looking;
    if (prospect == Prospect::kNow) co_return true;
    const bool may_come =
        prospect == Prospect::kAfterAMove || (prospect == Prospect::kUnknown && all_may_answer(router_));
    again = may_come && !routine && runtime.now() < end;
    if (again) co_await sleep(runtime, kQuotaLook * router_.devices());
  }
  refused_ = runtime.now();
  held_when_refused_ = routine ? std::max(held_when_refused_, router_.held()) : router_.held();
  co_return false;
}

}  // namespace tenure::worker
