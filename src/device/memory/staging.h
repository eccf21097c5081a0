// The log's first stop: a ring for each lane, in memory that outlives the server.
//
// What always holds:
//  1. A record is in its ring before its effect begins, and is settled after the effect ends.
//  2. Stamps are unique, because a lane's end in its number, and they rise along each ring.
//  3. A stamp is above the floor, so raising the floor orders all lanes without a counter that they share.
#pragma once

#include <vector>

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
  DeviceTime begin(const Call& call, log::Record record, DeviceTime after = {});
  // The same, above every record so far and below every record to come.
  void begin_between_all(const Call& call, const log::Record& record);
  void settle(Lane lane) { put(memory_.ring(lane).settled, memory_.ring(lane).written); }

  // For a record that a restart has no need to act on.
  DeviceTime note(const Call& call, const log::Record& record, DeviceTime after = {}) {
    const DeviceTime stamp = begin(call, record, after);
    settle(call.lane);
    return stamp;
  }

  uint64_t rejections() const;
  size_t drain(log::Sink& sink, DeviceTime now);

 private:
  // The part of a ring that one drain takes.
  struct Cursor {
    Lane lane;
    uint64_t next;
    uint64_t end;
  };

  DeviceTime newest_stamp() const;
  DeviceTime floor() const;
  void raise_floor(DeviceTime stamp);
  uint64_t first_above(Lane lane, DeviceTime stamp) const;
  void merge(std::vector<Cursor> cursors);

  Memory& memory_;
  Lanes& lanes_;
  std::vector<Lane> rings_;  // an earlier server's too, if it had more lanes
  DeviceTime floor_set_{};   // this process's own copy, which is never above the memory's
  alignas(kLineBytes) std::vector<log::Record> merged_;
};

}  // namespace tenure::device
