#include "client/worker/back/survey.h"

namespace tenure::worker {
namespace {

// A device renews its figure of memory every 10 ms. By readings closer than this, a worker would use the same
// room again and again, or pay the same debt.
constexpr Duration kMemorySettles = 50ms;
constexpr Duration kMemoryLasts = 100ms;
constexpr Duration kFailureStands = 250ms;  // and until the first reading after it

}  // namespace

void Survey::refresh(DeviceSet devices, Instant since, const Runtime::Callback& heard) {
  for (const size_t device : members(devices & router_.answering())) {
    Search& search = router_.tenancy(device)->search;
    if (search.looked_at() < since) search.probe();
    ask(device, since, heard);
  }
}

void Survey::ask(size_t device, Instant since, const Runtime::Callback& heard) {
  if (!has_read(device, since) && !reads_[device].running())
    reads_[device] = read(device, heard).in_background();
}

std::optional<Backing> Survey::backing(Instant since) {
  for (const size_t device : members(router_.serving() & router_.answering())) ask(device, since, [] {});
  Backing sum{};
  for (const size_t device : members(router_.serving())) {
    if (!has_read(device, Instant::min())) return std::nullopt;
    sum.used += facts_.at(device).reading.backing.used;
    sum.budget += facts_.at(device).reading.backing.budget;
  }
  return sum;
}

std::optional<int64_t> Survey::memory_left(size_t device, BlockCount blocks) const {
  if (!has_read(device, Instant::min())) return std::nullopt;
  return facts_.at(device).memory.left(router_.held(device), blocks);
}

DeviceSet Survey::memory_in_doubt() const {
  DeviceSet devices;
  for (const size_t device : members(router_.serving())) {
    if (!router_.is_live(device)) continue;
    const Instant failed = router_.tenancy(device)->session.out_of_memory_at();
    if (failed == Instant::min() || !router_.is_prompt(device)) continue;
    const Instant read = has_read(device, Instant::min()) ? facts_.at(device).memory_at : Instant::min();
    devices[device] =
        read + kMemoryLasts < router_.runtime().now() && (read < failed || memory_left(device, 0));
  }
  return devices;
}

Task<> Survey::read(size_t device, Runtime::Callback heard) {
  const std::shared_ptr<DeviceTenancy> tenancy = router_.tenancy(device);
  Facts facts{tenancy, router_.runtime().now(), router_.held(device)};
  const BlockCount reserved = stock_.size(DeviceSet().set(device));
  const Reply reply = co_await tenancy->session.claims().load(HeadReading::ranges(tenancy->session));
  tenancy->session.should_retry(reply.status, reply.cause);
  if (!reply.ok()) co_return;
  facts.reading = HeadReading::of(reply.payload);
  facts.tended = facts.reading.is_tended(reply.now);
  const Facts& last = facts_[device];
  const bool too_soon = last.tenancy.lock() == tenancy && facts.sent < last.memory_at + kMemorySettles;
  const Instant failed = tenancy->session.out_of_memory_at();
  const bool just_failed = failed > std::min(last.memory_at, facts.sent - kFailureStands);
  facts.memory = too_soon ? last.memory : MemoryRoom(facts.reading.backing, facts.own, reserved, just_failed);
  facts.memory_at = too_soon ? last.memory_at : facts.sent;
  facts_[device] = facts;
  heard();
}

bool Survey::has_read(size_t device, Instant since) const {
  const auto found = facts_.find(device);
  return found != facts_.end() && found->second.sent >= since && router_.is_live(device) &&
         found->second.tenancy.lock() == router_.tenancy(device);
}

bool Survey::has_read(DeviceSet devices, Instant since) const {
  return std::ranges::all_of(members(devices), [&](size_t device) { return has_read(device, since); });
}

bool Survey::knows(DeviceSet devices, Instant since) const {
  return std::ranges::all_of(members(devices), [&](size_t device) {
    return has_read(device, since) && router_.tenancy(device)->search.looked_at() >= since;
  });
}

DeviceSet Survey::draining() const {
  DeviceSet devices;
  for (const auto& [device, facts] : facts_) devices[device] = facts.reading.header.is_draining();
  return devices;
}

int64_t Survey::host_holds(size_t device) const {
  const Facts& facts = facts_.at(device);
  return static_cast<int64_t>(beyond(facts.reading.held(), facts.own) + router_.held(device));
}

int64_t Survey::part_left(size_t device) const {
  return static_cast<int64_t>(facts_.at(device).reading.policy.share.limit()) - host_holds(device);
}

std::optional<Survey::Quota> Survey::quota(Instant since) const {
  control::Policy policy;
  Quota quota;
  for (const size_t device : members(router_.serving())) {
    if (!has_read(device, since)) return std::nullopt;
    policy.merge(facts_.at(device).reading.quota());
    quota.left -= host_holds(device);
    quota.movable |= facts_.at(device).tended && router_.serving().count() > 1;
  }
  const std::optional<BlockCount> limit = policy.limit(Head{});
  if (!limit) return std::nullopt;
  quota.blocks = *limit;
  quota.left += static_cast<int64_t>(*limit);
  return quota;
}

}  // namespace tenure::worker
