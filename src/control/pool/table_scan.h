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

// Visits every segment in use, in order. It is not one snapshot.
Task<Status> scan_table(Channel& channel, const Layout& layout, StretchVisitor visit);

}  // namespace tenure::control
