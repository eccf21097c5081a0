#include "client/agent_link/stand_in.h"

#include "core/protocol/layout.h"

namespace tenure::agent {
namespace {

// The last step comes before the last grace ends, since a manager may then fence this worker.
constexpr Duration kLastPause = kGraceStep - 3 * kBeatInterval;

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
  for (size_t device = 0; device < grant.devices.size(); ++device) {
    const Ticket& ticket = grant.devices[device];
    if (ticket.credential) tickets_[device] = ticket;
    if (ticket.removed) tickets_.erase(device);
    if (ticket.credential || ticket.removed || ticket.obstacle == Status::kHeadTaken) beats_.erase(device);
  }
  if (!grant.agent_stops) return;
  for (const auto& [device, ticket] : tickets_) beats_[device] = beat(ticket).in_background();
}

// The beat is a random number, because several workers store it. The grace is counted from the device's last
// reply, so after a stall it may be over already. The beat then keeps the host from being fenced.
Task<> StandIn::beat(Ticket ticket) {
  const Credential credential = ticket.credential.value();  // NOLINT(bugprone-unchecked-optional-access)
  Channel channel(runtime_, ticket.endpoint, credential.for_purpose(Purpose::kWatch));
  const Address address =
      Layout(ticket.blocks).heads.at(raw(credential.identity.head)) + offsetof(HeadRecord, beat);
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
