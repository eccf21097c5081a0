// How long real hardware would have taken. Nothing here waits: the server holds each reply until its time.
#pragma once

#include <string_view>

#include "core/base/prefetch.h"
#include "device/memory/call.h"
#include "device/memory/sync.h"

namespace tenure::device {

struct Profile {
  std::string_view name;
  Duration load;
  Duration store;
  Duration cas;
  double nanoseconds_per_byte;
  Duration mailbox;
  Duration manager_command;
};

class Latency {
 public:
  // Throws std::invalid_argument if there is no profile of that name.
  Latency(std::string_view profile, const Layout& layout);

  // When a well-formed request is done. `reply_bytes` is the size of its answer.
  DeviceTime charge(const Call& call, Op op, ByteView payload, size_t reply_bytes);

  void prefetch(Address word) const { prefetch_to_write(&line_of(word)); }

 private:
  // When the bytes that a host has moved so far will have crossed. Each way has the whole bandwidth.
  struct alignas(kLineBytes) HostLink {
    DeviceTime loads_until;
    DeviceTime stores_until;
  };

  Duration transfer(size_t bytes) const;
  DeviceTime cross(const Call& call, Address address, size_t bytes, DeviceTime HostLink::*way);
  DeviceTime& line_of(Address word) const {
    if (word >= cache_area_) return cache_lines_[raw(word) / kLineBytes % kCacheLines];
    if (word >= marks_) word = table_end_ + (raw(word) - raw(marks_));
    return busy_until_[(raw(word) - raw(first_line_)) / kLineBytes];
  }
  DeviceTime take_lines(ByteView batch, DeviceTime now);

  Profile profile_;
  Address first_line_;
  Address table_end_;  // the marks' lines are counted from here
  Address marks_;
  Address cache_area_;
  SparseArray<DeviceTime> busy_until_;            // for each 64-byte line of metadata
  static constexpr size_t kCacheLines = 1 << 16;  // stand for all of the cache area's
  SparseArray<DeviceTime> cache_lines_{kCacheLines};
  SparseArray<HostLink> links_{kMaxHeads};
};

}  // namespace tenure::device
