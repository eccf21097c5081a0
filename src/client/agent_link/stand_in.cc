#include "client/agent_link/stand_in.h"

#include "control/pool/sweep.h"

namespace tenure::agent {
namespace {

// The last step comes before the last grace ends, since a manager may then fence this worker.
constexpr Duration kLastPause = kGraceStep - 3 * kBeatInterval;
constexpr Duration kDeathLook = 100ms;

// Two adjacent words of a HeadRecord.
struct Heartbeat {
  uint64_t beat = 0;
  DeviceTime grace_until;
};
static_assert(offsetof(HeadRecord, grace_until) - offsetof(HeadRecord, beat) ==
              offsetof(Heartbeat, grace_until));

}  // namespace

// A new agent relieves this worker on a device only once it has reached it.
void StandIn::update(const Grant& grant) {
  watches_.clear();
  for (size_t device = 0; device < grant.devices.size(); ++device) {
    const Ticket& ticket = grant.devices[device];
    if (ticket.credential) tickets_[device] = ticket;
    if (ticket.removed) tickets_.erase(device);
    if (ticket.credential || ticket.removed || ticket.obstacle == Status::kHeadTaken) posts_.erase(device);
  }
  if (!grant.agent_stops) return;
  for (const auto& [device, ticket] : tickets_)
    post_at(device).beating = beat(post_at(device)).in_background();
}

StandIn::Post::Post(Runtime& runtime, const Ticket& ticket)
    : layout(ticket.blocks),
      channel(runtime, ticket.endpoint,
              ticket.credential.value_or(Credential()).for_purpose(Purpose::kWatch)) {}

StandIn::Post& StandIn::post_at(size_t device) {
  return posts_.try_emplace(device, runtime_, tickets_.at(device)).first->second;
}

void StandIn::watch(Slot slot, std::map<DeviceIndex, Epoch> seats, std::function<bool()> is_dead) {
  watches_.push_back(await_death(slot, std::move(seats), std::move(is_dead)).in_background());
}

Task<> StandIn::await_death(Slot slot, std::map<DeviceIndex, Epoch> seats, std::function<bool()> is_dead) {
  while (!is_dead()) co_await sleep(runtime_, kDeathLook);
  for (const auto& [device, epoch] : seats) {
    if (!tickets_.contains(raw(device))) continue;
    Post& post = post_at(raw(device));
    post.freeing.push_back(free(post, {.epoch = epoch, .slot = slot}).in_background());
  }
}

Task<> StandIn::free(Post& post, SlotCommand fence) {
  for (;;) {
    const Reply fenced = co_await post.channel.call(Op::kFenceSlot, bytes_of(fence));
    control::Swept swept{fenced.status};
    if (fenced.ok()) swept = co_await control::sweep_slots(post.channel, post.layout, 1U << raw(fence.slot));
    if (swept.status != Status::kBroken && swept.status != Status::kUnswept) co_return;
    co_await sleep(runtime_, kDeathLook);
  }
}

// The beat is a random number, because several workers store it. The grace is counted from the device's last
// reply, so after a stall it may be over already. The beat then keeps the host from being fenced.
Task<> StandIn::beat(Post& post) {
  Channel& channel = post.channel;
  const Address address = post.layout.heads.at(raw(channel.identity().head)) + offsetof(HeadRecord, beat);
  Heartbeat heartbeat;
  for (const Instant end = runtime_.now() + kGrace - kGraceStep; runtime_.now() < end;) {
    heartbeat = {runtime_.random(), channel.device_time() + kGraceStep};
    const size_t known = channel.device_time() == DeviceTime() ? sizeof heartbeat.beat : sizeof heartbeat;
    const Reply reply = co_await channel.store(address, bytes_of(heartbeat).first(known));
    if (reply.status == Status::kFenced || reply.status == Status::kWrongDevice) co_return;
    co_await sleep(runtime_, kBeatInterval);
  }
  // The agent has not come back, so offers to the host no longer put off its fence.
  co_await sleep(runtime_, kLastPause);
  co_await channel.cas(address + offsetof(Heartbeat, grace_until),
                       std::bit_cast<uint64_t>(heartbeat.grace_until), 0);
}

}  // namespace tenure::agent
