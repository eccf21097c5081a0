// Reads a device's log, also while the device writes it.
//
// Every time that a reader takes or gives is on the wall clock as it stood when the reader was made. So after
// a step of that clock, each record is still as old as it truly is.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "device/log/place.h"
#include "device/log/record.h"

namespace tenure::log {

// kTraffic has every record. The others keep copies of the rare ones, for longer.
enum class Ring : uint8_t { kTraffic, kRejections, kEvents };

// Why what follows does not carry on from what came before.
enum class Break : uint8_t {
  kNone,
  kNewMemory,  // the device starts empty: its first life, or a wipe
  kDiskLost,   // the last second before a power loss, or a log that was wiped while the memory lived on
  kOverrun,    // the ring was reused before this reader got there
  kDamage,     // nothing explains it
};

std::string_view name_of(Break kind);  // "disk-lost"

// Records, or a break.
struct Batch {
  std::span<const Record> records;
  Break gap = Break::kNone;
  DeviceTime gap_at;        // when the break ended, if the writer marked it
  bool begins_log = false;  // the break is the first thing that was ever written

  bool is_loss_of_memory() const { return gap == Break::kNewMemory && !begins_log; }
};

class Reader {
 public:
  // Starts at the oldest record kept, or a little before `since`. Throws if `place` has no readable log.
  explicit Reader(const Place& place, Ring ring = Ring::kTraffic, DeviceTime since = {});
  ~Reader();

  const DeviceInfo& device() const;

  // Valid until the next call. None at the end of what the log held when it was opened or last refreshed.
  std::optional<Batch> next();
  // The stamp up to which next() gives every record.
  DeviceTime through() const;
  // Every record made so far has an earlier stamp.
  DeviceTime now() const;
  // The ring has every record of its kind from this stamp on.
  DeviceTime retained_from() const;
  // Whether the ring has overwritten any records.
  bool has_wrapped() const;
  // Whether a device has the log open.
  bool has_writer() const;
  // What the reader adds to a time on the device's clock.
  Duration wall_lead() const;

  // Takes in what has been written since.
  void refresh();
  // Refreshes until through() reaches `moment`, and returns true. Also true if no device has the log open.
  // False if the device does not get there in a few seconds, as when it is paused.
  bool catch_up(DeviceTime moment = std::chrono::system_clock::now());

 private:
  class Cursor;
  std::unique_ptr<Cursor> cursor_;
};

// How far back the whole of the traffic is kept. Cheap enough for every scrape of the metrics.
Duration retained(const std::filesystem::path& folder);

}  // namespace tenure::log
