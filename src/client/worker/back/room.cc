#include "client/worker/back/room.h"

namespace tenure::worker {

void Room::regranted() {
  for (const size_t device : members(router_.live())) want_.introduce(router_.tenancy(device)->session);
}

BlockCount Room::most_reserved() const {
  BlockCount free = 0;
  BlockCount blocks = 0;
  for (const size_t device : members(router_.answering())) {
    free += router_.tenancy(device)->search.free();
    blocks += router_.grant().devices[device].blocks;
  }
  return router_.answering().none() ? kMaxClaimBlocks
                                    : std::max(free / 4, blocks / 50 / router_.grant().hosts / 2);
}

void Room::refused_by(size_t device, const Need& /*need*/, Failure /*failure*/) { refused_by_ = device; }

Error Room::refusal(const Need& need, std::optional<Failure> from_devices) const {
  const Failure failure = from_devices.value_or(Failure::kFull);
  return refused(failure == Failure::kFull && choice_.is_spread(need) ? Failure::kFragmented : failure,
                 need.blocks);
}

// The parts of a quota move only while every device answers.
Task<bool> Room::await_quota(BlockCount blocks) {
  if (router_.devices() == 1 || router_.answering() != router_.serving()) co_return false;
  std::vector<std::shared_ptr<DeviceTenancy>> tenancies;
  std::vector<DeviceSession*> sessions;
  for (const size_t device : members(router_.serving())) {
    sessions.push_back(&tenancies.emplace_back(router_.tenancy(device))->session);
  }
  co_return co_await want_.await_quota(sessions, blocks);
}

void Room::denied(const Need& need, bool waits) {
  if (!router_.is_live(refused_by_)) return;
  want_.post(router_.tenancy(refused_by_)->session, need.blocks, waits ? DatedCount::kWaits : 0);
}

}  // namespace tenure::worker
