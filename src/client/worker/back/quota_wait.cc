#include "client/worker/back/quota_wait.h"

#include "client/worker/head_reading.h"

namespace tenure::worker {
namespace {

constexpr Duration kQuotaLook = 500us;      // for each device: busy siblings soon use up what was moved
constexpr Duration kQuotaPatience = 800ms;  // so that a refusal still comes within a second

Future<Reply> read_quota(DeviceSession& session) {
  return session.claims().load(HeadReading::ranges(session));
}

}  // namespace

Task<QuotaWait::Prospect> QuotaWait::look(Want want, std::map<size_t, BlockCount> earlier) {
  const BlockCount blocks = want.blocks;
  // The parts move only while every device answers.
  if (router_.answering() != router_.serving()) co_return Prospect::kNone;
  looked_ = router_.runtime().now();
  std::vector<std::pair<std::shared_ptr<DeviceTenancy>, Future<Reply>>> readings;
  for (const size_t device : members(router_.serving())) {
    readings.emplace_back(router_.tenancy(device), read_quota(router_.tenancy(device)->session));
  }
  control::Policy policy;
  const bool is_first = earlier.empty();
  BlockCount held = 0;
  bool grants = false;
  std::optional<size_t> place;
  for (auto& [tenancy, future] : readings) {
    const Reply reply = co_await future;
    if (!reply.ok()) co_return Prospect::kNone;
    const auto reading = HeadReading::of(reply.payload);
    policy.merge(reading.quota());
    const BlockCount here = reading.held();
    held += std::min(here, earlier.try_emplace(tenancy->device, here).first->second);
    if (reading.header.free < blocks || reading.header.is_draining()) continue;
    if (want.runs_on && !(*want.runs_on)[tenancy->device]) continue;
    grants |= here + blocks <= reading.policy.allotment.limit();
    if (reading.is_tended(reply.now)) place = place.value_or(tenancy->device);
  }
  quota_ = policy.limit(Head{}).value_or(0);
  if (grants) co_return Prospect::kNow;
  // The devices are not read at one moment, so a sibling that moved between two of them may count twice.
  if (place && held + blocks > quota_ && blocks <= quota_ && is_first) {
    Task<Prospect> again = look(want, std::move(earlier));
    const Prospect prospect = co_await again;
    co_return prospect;
  }
  if (!place || held + blocks > quota_) co_return Prospect::kNone;
  demand_.want_quota(blocks, want.runs_on ? place : std::nullopt);
  co_return Prospect::kAfterAMove;
}

Task<bool> QuotaWait::may_be_above(BlockCount quota) {
  const DeviceSet usable = router_.usable();
  if (usable.none()) co_return true;
  const size_t home = home_of(router_.grant().head, router_.devices());
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(usable[home] ? home : *members(usable));
  const Reply reply = co_await read_quota(tenancy->session);
  co_return !reply.ok() || HeadReading::of(reply.payload).quota().limit(Head{}).value_or(quota + 1) > quota;
}

void QuotaWait::ask(BlockCount blocks) {
  if (router_.serving().count() == 1 || asking_.running()) return;
  if (router_.runtime().now() >= looked_ + kQuotaPatience) asking_ = look({blocks}, {}).in_background();
}

Task<bool> QuotaWait::await(Want want) {
  if (router_.serving().count() == 1) co_return false;
  Runtime& runtime = router_.runtime();
  const Instant end = runtime.now() + kQuotaPatience;
  const BlockCount at_stake = std::max(want.blocks, beyond(held_when_refused_, router_.held()));
  const bool routine =
      !want.insists && runtime.now() < refused_ + kQuotaPatience && at_stake < always_waits_from(quota_);
  for (bool again = !routine || runtime.now() >= looked_ + kQuotaPatience; again;) {
    Task<Prospect> looking = look(want, {});
    const Prospect prospect = co_await looking;
    if (prospect == Prospect::kNow) co_return true;
    again = prospect == Prospect::kAfterAMove && !routine && runtime.now() < end;
    if (again) co_await sleep(runtime, kQuotaLook * router_.devices());
  }
  refused_ = runtime.now();
  held_when_refused_ = routine ? std::max(held_when_refused_, router_.held()) : router_.held();
  co_return false;
}

}  // namespace tenure::worker
