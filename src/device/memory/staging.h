// The log's first stop: a ring for each lane, in memory that outlives the server.
//
// What always holds:
//  1. A record is in its ring before its effect begins, and is settled after the effect ends.
//  2. Stamps are unique, because a lane's end in its number, and they rise along each ring.
//  3. A stamp is above the floor, so raising the floor orders all lanes without a counter that they share.
#pragma once

#include <vector>

#include "core/base/prefetch.h"
#include "device/memory/lanes.h"
#include "device/memory/memory.h"

namespace tenure::device {

class Staging {
 public:
  Staging(Memory& memory, Lanes& lanes);

  // After a kill: keeps each record that was not settled if `finish` could complete its effect, else voids
  // it.
  void recover(const std::function<bool(Lane, const log::Record&)>& finish);

  // Waits until the lane can stage so many records. REQUIRES: not in a section.
  void await_room(Lane lane, uint64_t records) const {
    const StagingRing& ring = memory_.ring(lane);
    wait_until([&] { return ring.written + records - get(ring.drained) <= memory_.plan().ring_records; });
  }

  // Stages a record with a stamp above `after`, and returns the stamp. REQUIRES: room, and in a section.
  DeviceTime begin(const Call& call, const log::Record& record, DeviceTime after = {}) {
    StagingRing& ring = memory_.ring(call.lane);
    const uint64_t number = ring.written;
    const DeviceTime earliest = std::max(call.now, std::max({after, ring.last_stamp, floor()}) + 1ns);
    const DeviceTime stamp =
        earliest + Duration((raw(call.lane) - earliest.time_since_epoch().count()) & (kMaxLanes - 1));
    prefetch_to_write(&memory_.record(ring, number + 8));  // the log's thread had it last
    (memory_.record(ring, number) = record).stamp = stamp;
    put(ring.last_stamp, stamp);
    put(ring.written, number + 1);
    if (log::is_rejection(record)) {
      put(ring.rejections, ring.rejections + (record.op == Op::kCas ? std::max(record.length, 1U) : 1));
    }
    std::atomic_signal_fence(
        std::memory_order_seq_cst);  // a kill must not find the effect without the record
    return stamp;
  }
  // The same, above every record so far and below every record to come.
  void begin_between_all(const Call& call, const log::Record& record);
  void settle(Lane lane) {
    StagingRing& ring = memory_.ring(lane);
    put(ring.settled, ring.written);
  }

  // For a record that a restart has no need to act on.
  DeviceTime note(const Call& call, const log::Record& record, DeviceTime after = {}) {
    const DeviceTime stamp = begin(call, record, after);
    settle(call.lane);
    return stamp;
  }

  uint64_t rejections() const;
  // The next drain tells its sink that this memory is not the device's first.
  void note_lost_memory() { follows_lost_memory_ = true; }
  size_t drain(log::Sink& sink, DeviceTime now);

 private:
  // The part of a ring that one drain has yet to take.
  struct Cursor {
    uint64_t next = 0;
    uint64_t end = 0;
  };
  using Cursors = std::array<Cursor, kMaxLanes>;

  DeviceTime newest_stamp() const;
  // The floor only rises. If it has fallen, someone is writing an older copy over the memory, and no answer
  // from that memory can be trusted.
  DeviceTime floor() const {
    const DeviceTime least = get(floor_set_);
    const DeviceTime found = get(memory_.superblock().floor);
    if (found < least) stop_overwritten();
    return found;
  }
  [[noreturn]] void stop_overwritten() const;
  void raise_floor(DeviceTime stamp);
  uint64_t first_above(Lane lane, DeviceTime stamp) const;
  std::span<const log::Record> merge(Cursors& cursors);

  Memory& memory_;
  Lanes& lanes_;
  std::vector<Lane> rings_;  // an earlier server's too, if it had more lanes
  DeviceTime floor_set_{};   // this process's own copy, which is never above the memory's
  alignas(kLineBytes) std::vector<log::Record> merged_;
  std::atomic<bool> follows_lost_memory_ = false;
};

}  // namespace tenure::device
