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

DeviceTime Staging::begin(const Call& call, log::Record record, DeviceTime after) {
  StagingRing& ring = memory_.ring(call.lane);
  const DeviceTime earliest = std::max(call.now, std::max({after, ring.last_stamp, floor()}) + 1ns);
  record.stamp =
      earliest + Duration((raw(call.lane) - earliest.time_since_epoch().count()) & (kMaxLanes - 1));
  memory_.record(call.lane, ring.written) = record;
  put(ring.last_stamp, record.stamp);
  put(ring.written, ring.written + 1);
  if (log::is_rejection(record)) {
    put(ring.rejections, ring.rejections + (record.op == Op::kCas ? std::max(record.length, 1U) : 1));
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);  // a kill must not find the effect without the record
  return record.stamp;
}

void Staging::begin_between_all(const Call& call, const log::Record& record) {
  raise_floor(begin(call, record, newest_stamp()));
}

uint64_t Staging::rejections() const {
  uint64_t sum = 0;
  for (const Lane lane : rings_) sum += get(memory_.ring(lane).rejections);
  return sum;
}

// The floor only rises. If it has fallen, someone is writing an older copy over the memory, and no answer
// from that memory can be trusted.
DeviceTime Staging::floor() const {
  const DeviceTime least = get(floor_set_);
  const DeviceTime found = get(memory_.superblock().floor);
  if (found >= least) [[likely]]
    return found;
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

void Staging::merge(std::vector<Cursor> cursors) {
  const auto front = [this](const Cursor& cursor) -> const log::Record& {
    return memory_.record(cursor.lane, cursor.next);
  };
  std::erase_if(cursors, [](const Cursor& cursor) { return cursor.next >= cursor.end; });
  std::vector<DeviceTime> stamps;
  stamps.reserve(cursors.size());
  for (const Cursor& cursor : cursors) stamps.push_back(front(cursor).stamp);

  merged_.clear();
  for (size_t open = cursors.size(); open > 0;) {
    const size_t oldest = std::min_element(stamps.begin(), stamps.end()) - stamps.begin();
    Cursor& cursor = cursors[oldest];
    merged_.push_back(front(cursor));
    const bool spent = ++cursor.next == cursor.end;
    stamps[oldest] = spent ? DeviceTime::max() : front(cursor).stamp;
    open -= spent ? 1 : 0;
  }
}

size_t Staging::drain(log::Sink& sink, DeviceTime now) {
  DeviceTime& given = memory_.superblock().saved;
  if (sink.saved_through() < given) sink.lost_through(given);
  const DeviceTime saved = sink.saved_through();
  const DeviceTime through = std::max({now, saved, newest_stamp()});
  raise_floor(through);
  lanes_.drain(Lanes::Concern::kEveryone);  // so every record up to `through` is settled

  // A server that was killed just after an append has left records that the sink already has.
  std::vector<Cursor> cursors;
  cursors.reserve(rings_.size());
  for (const Lane lane : rings_) {
    cursors.push_back({lane, first_above(lane, saved), first_above(lane, through)});
  }
  merge(cursors);
  if (through > saved) sink.append(merged_, through);
  given = through;
  for (const Cursor& cursor : cursors) put(memory_.ring(cursor.lane).drained, cursor.end);
  return merged_.size();
}

}  // namespace tenure::device
