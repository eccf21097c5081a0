// What fabric.h's calls take and return. Block numbers are pool-wide.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

namespace tenure {

struct BlockRange {
  uint64_t first = 0;
  uint64_t count = 0;
};

// Either `blocks` or `ranges`, for 1 to 65,536 blocks of one device.
struct AddOrder {
  std::string tag;  // 1 to 127 bytes
  uint64_t blocks = 0;
  bool contiguous = false;
  std::vector<BlockRange> ranges;
  std::string id;  // up to 63 bytes; made up if empty
  std::chrono::nanoseconds lifetime = std::chrono::seconds(60);
};

// One of `tag`, `range` and `blocks`.
struct ReleaseOrder {
  std::string tag;
  BlockRange range;
  uint64_t blocks = 0;
  std::chrono::nanoseconds lifetime = std::chrono::seconds(60);
};

struct Extent {
  unsigned head = 0;
  unsigned device = 0;
  std::string id;  // empty for a hand-over
  std::string tag;
  bool accepted = false;
  uint64_t blocks = 0;             // offered; once accepted, still held
  std::vector<BlockRange> ranges;  // as offered, in order
  std::chrono::nanoseconds time_left{};
};

struct PendingRelease {
  unsigned head = 0;
  unsigned device = 0;
  std::string kind;  // "tag", "range", "amount" or "defragment"
  std::string tag;
  BlockRange range;
  uint64_t outstanding = 0;  // blocks
  std::chrono::nanoseconds time_left{};
};

struct Listing {
  std::vector<Extent> extents;
  std::vector<PendingRelease> releases;
  std::vector<unsigned> unreached;  // devices
};

}  // namespace tenure
