#include "device/memory/staging.h"

#include <cstdio>
#include <cstdlib>

namespace tenure::device {

Staging::Staging(Memory& memory, Lanes& lanes) : memory_(memory), lanes_(lanes) {
  for (uint64_t lane = 0; lane < memory.superblock().lanes_backed; ++lane) rings_.push_back(Lane{} + lane);
  raise_floor(newest_stamp());  // the segments' stamps died with the last server
}

void Staging::recover(const std::function<bool(Lane, const log::Record&)>& finish) {
  for (const Lane lane : rings_) {
    StagingRing& ring = memory_.ring(lane);
    if (ring.written == ring.settled) continue;
    if (finish(lane, memory_.record(lane, ring.settled))) {
      settle(lane);
    } else {
      put(ring.written, ring.settled);
    }
  }
}

void Staging::begin_between_all(const Call& call, const log::Record& record) {
  raise_floor(begin(call, record, newest_stamp()));
}

uint64_t Staging::rejections() const {
  uint64_t sum = 0;
  for (const Lane lane : rings_) sum += get(memory_.ring(lane).rejections);
  return sum;
}

void Staging::stop_overwritten() const {
  put(memory_.superblock().info.id, DeviceId{});
  std::fputs("tenure: the device's memory was overwritten; it will start again as a new, empty device\n",
             stderr);
  std::_Exit(1);
}

void Staging::raise_floor(DeviceTime stamp) {
  floor();
  raise_to(memory_.superblock().floor, stamp);
  raise_to(floor_set_, stamp);
}

DeviceTime Staging::newest_stamp() const {
  DeviceTime newest = floor();
  for (const Lane lane : rings_) newest = std::max(newest, get(memory_.ring(lane).last_stamp));
  return newest;
}

uint64_t Staging::first_above(Lane lane, DeviceTime stamp) const {
  const StagingRing& ring = memory_.ring(lane);
  uint64_t low = ring.drained;
  for (uint64_t high = get(ring.settled); low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    if (memory_.record(lane, middle).stamp > stamp) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

// Takes the oldest records, as many as stay in the cache until the sink has coded them.
std::span<const log::Record> Staging::merge(Cursors& cursors) {
  constexpr size_t kMostRecords = 4000;
  const auto front_of = [&](Lane lane) {
    const Cursor& cursor = cursors[raw(lane)];
    __builtin_prefetch(&memory_.record(lane, cursor.next + 16));
    return cursor.next < cursor.end ? memory_.record(lane, cursor.next).stamp : DeviceTime::max();
  };
  std::array<DeviceTime, kMaxLanes> fronts;
  std::array<Lane, kMaxLanes> lanes;
  size_t open = 0;
  uint64_t waiting = 0;
  for (const Lane lane : rings_) {
    if (cursors[raw(lane)].next >= cursors[raw(lane)].end) continue;
    waiting += cursors[raw(lane)].end - cursors[raw(lane)].next;
    lanes[open] = lane;
    fronts[open++] = front_of(lane);
  }
  merged_.resize(std::min<uint64_t>(waiting, kMostRecords));
  for (log::Record& record : merged_) {
    size_t oldest = 0;
    DeviceTime least = fronts[0];
    for (size_t i = 1; i < open; ++i) {  // with no branch, since the answer is as good as random
      oldest = fronts[i] < least ? i : oldest;
      least = std::min(least, fronts[i]);
    }
    record = memory_.record(lanes[oldest], cursors[raw(lanes[oldest])].next++);
    fronts[oldest] = front_of(lanes[oldest]);
  }
  return merged_;
}

size_t Staging::drain(log::Sink& sink, DeviceTime now) {
  DeviceTime& given = memory_.superblock().saved;
  if (sink.saved_through() < given) sink.lost_through(given);
  const DeviceTime saved = sink.saved_through();
  const DeviceTime through = std::max({now, saved, newest_stamp()});
  raise_floor(through);
  lanes_.drain(Lanes::Concern::kEveryone);  // so every record up to `through` is settled
  if (follows_lost_memory_.exchange(false)) sink.follows_lost_memory();

  // A server that was killed just after an append has left records that the sink already has.
  Cursors cursors;
  size_t records = 0;
  for (const Lane lane : rings_) {
    const Cursor cursor = cursors[raw(lane)] = {first_above(lane, saved), first_above(lane, through)};
    records += cursor.end - cursor.next;
  }
  size_t left = records;
  do {
    const std::span slice = merge(cursors);
    left -= slice.size();
    const DeviceTime reached = left == 0 ? through : slice.back().stamp;
    if (reached > saved) sink.append(slice, reached);
    given = reached;
    for (const Lane lane : rings_) put(memory_.ring(lane).drained, cursors[raw(lane)].next);
  } while (left > 0);
  return records;
}

}  // namespace tenure::device
