// Every wait here is measured from the times in the head records, never from the agent's own start. If a host
// keeps rebooting, none of its agents may live as long as one wait.
#include "daemons/agent/sweep_up.h"

#include <fmt/core.h>

#include "control/pool/policy.h"

namespace tenure::agent {
namespace {

constexpr Duration kLook = 250ms;  // two of these pass before a new incarnation clears its predecessor
constexpr Duration kOverdue = 3s;
constexpr Duration kTendedLook = 2s;  // nothing that is fenced meanwhile can be overdue by the next
constexpr int kQuickLooks = 6;  // a new incarnation's, which outlast the word of a manager that has just died
constexpr int kTripsPerReport = 50;  // a manager's poll of 128 KiB, at a few packets a round trip
constexpr Duration kOldestReport = 30s;

// Whether other sweepers will be done within 2 s at their present rate. More agents would only slow them.
bool in_hand(BlockCount earlier, BlockCount now) {
  return earlier > now && now != 0 && (earlier - now) * (2s / kLook) >= now;
}

bool is_two_behind(const HeadRecord& record) { return record.swept + 1 < record.tenancy.fenced_through(); }

// Whether some head's blocks have waited long enough: the agent's own for `own_wait`, or another's for
// kOverdue. Each fence overwrites the time of the last, so a head with two that are unswept is overdue.
bool is_our_turn(const control::Heads& heads, Head own, Duration own_wait) {
  for (size_t head = 0; head < heads.records.size(); ++head) {
    const HeadRecord& record = heads.records[head];
    if (!control::needs_sweep(record)) continue;
    if (is_two_behind(record)) return true;
    if (heads.now - record.fenced_at >= (head == raw(own) ? own_wait : kOverdue)) return true;
  }
  return false;
}

// Whether a manager has lately reported that it is seeing to the sweeps. That is a load of 8 bytes, where the
// records of 1,024 heads are 128 KiB. A congested link delays the managers' reports, and would never clear if
// every agent then loaded the records. So the longer this load takes, the older a report may be.
Task<bool> is_tended(Channel& bulk, const Layout& layout) {
  const Instant sent = bulk.runtime().now();
  const Reply reply = co_await bulk.load(
      control::ManagersBoard::at(layout, offsetof(control::ManagersBoard, tended)), sizeof(DeviceTime));
  const Duration oldest = std::min(1s + kTripsPerReport * (bulk.runtime().now() - sent), kOldestReport);
  co_return reply.ok() && reply.now - read_as<DeviceTime>(reply.payload) < oldest;
}

// One agent in each kLook gets a turn. A large cluster's need one to load the records, and a small one's to
// begin a sweep. If all did so whenever the managers fell behind, they would fill the device's link.
Task<bool> takes_turn(bool is_needed, Channel& bulk, const Layout& layout) {
  if (!is_needed) co_return true;
  const Address looked = layout.header.start + offsetof(ControlHeader, looked);
  const Reply seen = co_await bulk.load(looked, sizeof(DeviceTime));
  if (!seen.ok()) co_return false;
  const auto last = read_as<DeviceTime>(seen.payload);
  if (last <= seen.now && last > seen.now - kLook) co_return false;
  const Reply taken =
      co_await bulk.cas(looked, std::bit_cast<uint64_t>(last), std::bit_cast<uint64_t>(seen.now));
  co_return won(taken);
}

// Returns whether nothing is left of what `heads` shows, or another agent has just begun on it.
Task<bool> sweep(const AgentContext& context, const Layout& layout, Channel& bulk,
                 const control::Heads& heads) {
  const bool begins = co_await takes_turn(!context.is_large(), bulk, layout);
  if (!begins) co_return true;
  const control::Swept swept = co_await control::sweep_heads(bulk, layout, heads);
  if (swept.freed != 0) {
    context.environment.report(fmt::format("device {}: swept {} blocks that no manager had",
                                           raw(bulk.identity().device_index), swept.freed));
  }
  co_return heads.ok() && swept.status == Status::kOk;
}

// Sweeps at once what is already overdue, since this run of the agent may end before it has looked twice.
// If its own head is `behind`, it does not take the word of a manager, which may have just died.
Task<> catch_up(const AgentContext& context, const Layout& layout, Channel& bulk, bool behind) {
  const bool tended = co_await is_tended(bulk, layout);
  if (tended && !behind) co_return;
  const bool looks = co_await takes_turn(context.is_large(), bulk, layout);
  if (!looks) co_return;
  const control::Heads heads = co_await control::read_heads(bulk, layout);
  if (is_our_turn(heads, context.options.head, 2 * kLook)) co_await sweep(context, layout, bulk, heads);
}

}  // namespace

Task<> sweep_up(const AgentContext& context, const Layout& layout, Channel& bulk,
                std::function<Channel&()> looks, HeadRecord attached) {
  const bool succeeds = control::needs_sweep(attached);
  Runtime& runtime = context.runtime;
  const Head own = context.options.head;
  co_await catch_up(context, layout, bulk, is_two_behind(attached));
  Duration pause = succeeds ? kLook : context.until_tick(context.scan_interval());
  uint64_t count = 0;
  int quick_looks = succeeds ? kQuickLooks : 0;
  for (;;) {
    co_await sleep(runtime, pause);
    // In a small cluster the head records are cheap to read, so an agent in a hurry skips this check.
    bool tended = false;
    if (pause != kLook || context.is_large()) tended = co_await is_tended(looks(), layout);
    if (!tended) tended = !co_await takes_turn(context.is_large(), bulk, layout);
    if (tended) {
      pause = quick_looks > 0 && --quick_looks > 0
                  ? kLook
                  : context.until_tick(std::max(kTendedLook, context.scan_interval()));
      continue;
    }
    const control::Heads first = co_await control::read_heads(bulk, layout, count);
    count = std::max<uint64_t>(count, first.records.size());
    pause = context.until_tick(context.scan_interval());
    if (!is_our_turn(first, own, 0s)) continue;

    co_await sleep(runtime, kLook);
    const control::Heads second = co_await control::read_heads(bulk, layout, count);
    bool done = false;
    if (!in_hand(first.stale(), second.stale())) done = co_await sweep(context, layout, bulk, second);
    if (!done) pause = kLook;
  }
}

}  // namespace tenure::agent
