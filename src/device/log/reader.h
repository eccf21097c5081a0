// Reads a device's log, also while the device writes it.
//
// Every time that a reader takes or gives is on the wall clock as it stood when the reader was made. So after
// a step of that clock, each record is still as old as it truly is.
#pragma once

#include <filesystem>
#include <optional>

#include "device/log/codec.h"
#include "device/log/file.h"

namespace tenure::log {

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
  explicit Reader(Place place, Ring ring = Ring::kTraffic, DeviceTime since = {});

  const DeviceInfo& device() const { return device_; }

  // Valid until the next call. None at the end of what the log held when it was opened or last refreshed.
  std::optional<Batch> next();
  // The stamp up to which next() gives every record.
  DeviceTime through() const { return tip_.through + wall_lead_; }
  // Every record made so far has an earlier stamp.
  DeviceTime now() const;
  // The ring has every record of its kind from this stamp on.
  DeviceTime retained_from() const;
  // Whether the ring has overwritten any records.
  bool has_wrapped() const { return start() != 0; }
  // Whether a device has the log open.
  bool has_writer() const { return file_.has_writer(); }
  // What the reader adds to a time on the device's clock.
  Duration wall_lead() const { return wall_lead_; }

  // Takes in what has been written since.
  void refresh();
  // Refreshes until through() reaches `moment`, and returns true. Also true if no device has the log open.
  // False if the device does not get there in a few seconds, as when it is paused.
  bool catch_up(DeviceTime moment = std::chrono::system_clock::now());

 private:
  Position start() const { return file_.start(ring_, tip_); }
  Position end() const { return tip_.ends[raw(ring_)]; }
  bool has_running_clock() const { return !place_.remote && tip_.is_extended() && tip_.boot == this_boot(); }
  void seek(Position page);
  void seek(DeviceTime since);
  void read_tip();
  std::optional<DeviceTime> stamp_of(Position page) const;
  std::optional<Batch> read_chunk();
  Break skip_unreadable();

  Place place_;
  Ring ring_;
  File file_;
  Tip tip_;
  DeviceInfo device_;
  Duration wall_lead_{};  // fixed, so that the stamps that one reader gives always rise
  Position position_ = 0;
  Position loaded_until_ = 0;  // page_ has the bytes from position_ to here
  Bytes page_ = Bytes(kPageBytes + kMaxRecordBytes);
  Codec codec_;
  std::vector<Record> records_;
  bool begun_ = false;
  bool began_again_ = false;
  bool in_gap_ = false;
  Break last_gap_ = Break::kNone;
};

// How far back the whole of the traffic is kept. Cheap enough for every scrape of the metrics.
Duration retained(const std::filesystem::path& folder);

}  // namespace tenure::log
