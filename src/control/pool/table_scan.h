// The one way to read much of a device's table: a chunk of segments in each request, and only those in use.
#pragma once

#include "control/pool/read.h"

namespace tenure::control {

// Adjacent words of the table. They lie in the link's own buffer, since a copy would cost as much as the
// scan.
struct TableStretch {
  Block first{};
  ByteView bytes;

  BlockCount size() const { return bytes.size() / sizeof(Word); }
  Word operator[](size_t index) const { return read_as<Word>(bytes, index); }
};

// It is never called once the task that took it is destroyed.
using StretchVisitor = std::function<void(const TableStretch&)>;

// The segments that the device does not count as empty, in order.
Task<Loaded<Segment>> segments_in_use(Channel& channel, const Layout& layout);

class TableScan {
 public:
  TableScan(Channel& channel, const Layout& layout, std::vector<Segment> route)
      : channel_(channel), layout_(layout), route_(std::move(route)) {}

  bool done() const { return taken_ == route_.size(); }
  uint64_t segments_taken() const { return taken_; }
  // Reads the route's next chunk. Several may be under way at once. REQUIRES: !done().
  Task<Status> next(StretchVisitor visit);

 private:
  Channel& channel_;
  const Layout& layout_;
  std::vector<Segment> route_;
  size_t taken_ = 0;
};

// Visits every segment in use, in order. It is not one snapshot.
Task<Status> scan_table(Channel& channel, const Layout& layout, StretchVisitor visit);

}  // namespace tenure::control
