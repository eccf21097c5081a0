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

// Visits every segment in use, in order. It is not one snapshot.
Task<Status> scan_table(Channel& channel, const Layout& layout, StretchVisitor visit);

}  // namespace tenure::control
