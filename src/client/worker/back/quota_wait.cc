#include "client/worker/back/quota_wait.h"

#include "client/worker/head_reading.h"

namespace tenure::worker {
namespace {

constexpr Duration kQuotaLook = 20ms;
constexpr Duration kQuotaPatience = 800ms;  // so that a refusal still comes within a second

Future<Reply> read_quota(DeviceSession& session) {
  return session.claims().load(HeadReading::ranges(session));
}

}  // namespace

Task<QuotaWait::Prospect> QuotaWait::look(BlockCount blocks) {
  // The parts move only while every device answers.
  if (router_.answering() != router_.serving()) co_return Prospect::kNone;
  looked_ = router_.runtime().now();
  std::vector<std::pair<std::shared_ptr<DeviceTenancy>, Future<Reply>>> readings;
  for (const size_t device : members(router_.serving())) {
    readings.emplace_back(router_.tenancy(device), read_quota(router_.tenancy(device)->session));
  }
  control::Policy policy;
  BlockCount held = 0;
  bool grants = false;
  bool movable = false;
  for (auto& [tenancy, future] : readings) {
    const Reply reply = co_await future;
    if (!reply.ok()) co_return Prospect::kNone;
    const auto reading = HeadReading::of(reply.payload);
    policy.merge(reading.quota());
    const BlockCount here = reading.held();
    held += here;
    if (reading.header.free < blocks || reading.header.is_draining()) continue;
    grants |= here + blocks <= reading.policy.share.limit();
    movable |= reading.is_tended(reply.now);
  }
  quota_ = policy.limit(Head{}).value_or(0);
  exceeded_ = held > policy.limit(Head{}).value_or(held);
  if (grants) co_return Prospect::kNow;
  const bool fits = held + blocks <= quota_;
  co_return (movable && fits ? Prospect::kAfterAMove : Prospect::kNone);
}

Task<bool> QuotaWait::may_be_above(BlockCount quota) {
  const DeviceSet usable = router_.usable();
  if (usable.none()) co_return true;
  const size_t home = home_of(router_.grant().head, router_.devices());
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(usable[home] ? home : *members(usable));
  const Reply reply = co_await read_quota(tenancy->session);
  co_return !reply.ok() || HeadReading::of(reply.payload).quota().limit(Head{}).value_or(quota + 1) > quota;
}

void QuotaWait::review() {
  if (reviewing_.running() || router_.runtime().now() < looked_ + kReviewInterval) return;
  reviewing_ = look(0).in_background();
}

Task<bool> QuotaWait::await(BlockCount blocks) {
  if (router_.serving().count() == 1) co_return false;
  Runtime& runtime = router_.runtime();
  const Instant end = runtime.now() + kQuotaPatience;
  const bool routine = runtime.now() < refused_ + kQuotaPatience && blocks < always_waits_from(quota_);
  for (bool again = !routine || runtime.now() >= asked_at_ + kQuotaPatience; again;) {
    asked_at_ = runtime.now();
    const Prospect prospect = co_await look(blocks);
    if (prospect == Prospect::kNow) co_return true;
    if (prospect == Prospect::kAfterAMove) ask_(blocks);
    again = prospect == Prospect::kAfterAMove && !routine && runtime.now() < end;
    if (again) co_await sleep(runtime, kQuotaLook);
  }
  refused_ = runtime.now();
  co_return false;
}

}  // namespace tenure::worker
