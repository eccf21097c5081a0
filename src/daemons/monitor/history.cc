#include "daemons/monitor/history.h"

namespace tenure::monitor {
namespace {

template <typename Event>
void keep(std::deque<Event>& events, Event event) {
  if (events.size() == History::kKept) events.pop_front();
  events.push_back(event);
}

}  // namespace

void History::observe(std::span<const control::Heads> polls, const control::Policy& policy) {
  devices.resize(polls.size());
  seen_.resize(polls.size());
  for (size_t index = 0; index < polls.size(); ++index) {
    devices[index].status = polls[index].status;
    if (!polls[index].ok()) continue;
    observe_device(DeviceIndex{} + index, polls[index]);
    std::vector<SeenHead>& heads = seen_[index].heads;
    for (const auto& [head, its] : policy.heads) {
      if (raw(head) < heads.size()) heads[raw(head)].key_floor = its.key_floor.value();
    }
  }
}

// What the first poll finds goes on the timeline, but is not counted: an earlier manager did that.
void History::observe_device(DeviceIndex index, const control::Heads& poll) {
  Device& device = devices[raw(index)];
  SeenDevice& seen = seen_[raw(index)];
  const bool is_news = seen.id != DeviceId{};
  if (is_news && seen.id != poll.id) {
    ++device.memory_losses;
    keep(losses, {index, seen.in_use, poll.now});
  }
  if (seen.id != poll.id) seen = {poll.id};
  seen.in_use = poll.held();
  const uint64_t before = std::exchange(seen.rejections, poll.header.rejections);
  device.rejections = seen.rejections;
  if (is_news && seen.rejections > before) add_rejections(index, seen.rejections - before, poll.now);

  device.longest_wait = {};
  seen.heads.resize(poll.records.size());
  for (Head head{}; raw(head) < poll.records.size(); head = head + 1) {
    observe_head(index, head, poll.records[raw(head)], is_news);
    if (const auto since = seen.heads[raw(head)].unswept_since) {
      device.longest_wait = std::max(device.longest_wait, poll.now - *since);
    }
  }
}

void History::observe_head(DeviceIndex device, Head head, const HeadRecord& record, bool is_news) {
  if (record.tenancy.standing() == Standing::kFencing) return;  // the record is half written
  SeenHead& seen = seen_[raw(device)].heads[raw(head)];
  const auto cause = static_cast<FenceCause>(record.cause);
  const uint64_t counted = std::exchange(seen.fences, record.fences);
  if (record.fences > counted) devices[raw(device)].fences[cause] += is_news ? record.fences - counted : 0;
  if (record.fenced_at > seen.fenced_at) {
    keep(fences, {device, head, cause, record.lost, record.fenced_at, std::nullopt, seen.key_floor});
    seen.fenced_at = record.fenced_at;
    seen.unswept_since = seen.unswept_since.value_or(record.fenced_at);
  }
  if (!seen.unswept_since || record.stale != 0) return;
  if (record.lost != 0 && record.cleared_at < record.fenced_at) return;  // its time is about to be written

  const DeviceTime since = *seen.unswept_since;
  const DeviceTime freed_at = std::max(record.cleared_at, record.fenced_at);
  seen.unswept_since.reset();
  for (auto fence = fences.rbegin(); fence != fences.rend(); ++fence) {
    if (fence->device != device || fence->head != head) continue;
    if (fence->freed_at) break;
    fence->freed_at = freed_at;
    if (is_news && fence->lost != 0) fence_to_free.observe((freed_at - fence->at) / 1.0s);
    if (fence->at <= since) break;
  }
}

void History::add_rejections(DeviceIndex device, uint64_t count, DeviceTime now) {
  const auto last = std::find_if(rejections.rbegin(), rejections.rend(),
                                 [device](const RejectionEvent& event) { return event.device == device; });
  if (last != rejections.rend() && now - last->at < 1s) {
    last->count += count;
  } else {
    keep(rejections, {device, count, now});
  }
}

}  // namespace tenure::monitor
