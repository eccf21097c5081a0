#include "agent/sweep_up.h"

#include <fmt/core.h>

#include "control/policy.h"

namespace tenure::agent {
namespace {

constexpr Duration kLook = 250ms;  // two of these pass before a new incarnation clears its predecessor
constexpr Duration kOverdue = 3s;
constexpr int kQuickLooks = 6;  // a new incarnation's, which outlast the word of a manager that has just died
constexpr uint64_t kMostSweepers = 8;

// Whether at this rate, others will be done within 2 s. If all agents joined in, they would only slow it
// down.
bool in_hand(BlockCount earlier, BlockCount now) {
  return earlier > now && now != 0 && (earlier - now) * (2s / kLook) >= now;
}

bool is_our_turn(const control::Heads& heads, Head own) {
  for (size_t head = 0; head < heads.records.size(); ++head) {
    const HeadRecord& record = heads.records[head];
    if (control::needs_sweep(record) && (head == raw(own) || heads.now - record.fenced_at >= kOverdue)) {
      return true;
    }
  }
  return false;
}

// How many agents may be about to sweep as well. Hundreds would fill the device's link, and silence
// heartbeats.
uint64_t count_rivals(const control::Heads& first, const control::Heads& second, Head own) {
  const bool succeeds = raw(own) < first.records.size() && control::needs_sweep(first.records[raw(own)]);
  uint64_t rivals = 0;
  for (size_t head = 0; head < std::min(first.records.size(), second.records.size()); ++head) {
    const HeadRecord& record = first.records[head];
    rivals += record.beat != second.records[head].beat && (!succeeds || control::needs_sweep(record)) ? 1 : 0;
  }
  return rivals;
}

// Reading every head record is 128 KiB at 1,024 heads. A manager's word for it is 8 bytes.
Task<bool> is_tended(Channel& bulk, const Layout& layout) {
  const Reply reply =
      co_await bulk.load(control::Board::at(layout, offsetof(control::Board, tended)), sizeof(DeviceTime));
  co_return reply.ok() && reply.now - read_as<DeviceTime>(reply.payload) < 1s;
}

}  // namespace

Task<> sweep_up(const Shared& shared, const Layout& layout, Channel& bulk, bool succeeds) {
  Runtime& runtime = shared.runtime;
  // Agents that start together must not look together.
  Duration pause = succeeds ? kLook : Duration(runtime.random() % shared.scan_interval().count());
  Duration waited{};  // a head that is fenced again and again never has an old fence
  uint64_t count = 0;
  int quick_looks = succeeds ? kQuickLooks : 0;
  for (;;) {
    co_await sleep(runtime, pause);
    // In a small cluster, one that has reason to hurry can afford to see for itself.
    bool tended = false;
    if (pause != kLook || shared.is_large()) tended = co_await is_tended(bulk, layout);
    if (tended) {
      waited = 0s;
      pause = quick_looks > 0 && --quick_looks > 0 ? kLook : shared.scan_interval();
      continue;
    }
    const control::Heads first = co_await control::read_heads(bulk, layout, count);
    count = std::max<uint64_t>(count, first.records.size());
    waited = std::ranges::any_of(first.records, control::needs_sweep) ? waited + pause : 0s;
    pause = shared.scan_interval();
    if (waited < kOverdue + pause && !is_our_turn(first, shared.options.head)) continue;

    co_await sleep(runtime, kLook);
    const control::Heads second = co_await control::read_heads(bulk, layout, count);
    const uint64_t rivals = count_rivals(first, second, shared.options.head);
    if (rivals > kMostSweepers && runtime.random() % rivals >= kMostSweepers) continue;
    if (in_hand(first.stale(), second.stale())) {
      pause = kLook;
      continue;
    }
    const control::Swept swept =
        co_await control::sweep_heads(bulk, layout, second, control::random_start(runtime));
    if (!second.ok() || swept.status != Status::kOk) pause = kLook;
    if (swept.freed == 0) continue;
    shared.environment.report(fmt::format("device {}: swept {} blocks that no manager had",
                                          raw(bulk.identity().device_index), swept.freed));
  }
}

}  // namespace tenure::agent
