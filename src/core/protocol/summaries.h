// What a device shows of its free blocks and of those that await a sweep, and the marks by which workers keep
// out of each other's way.
//
// None of it bears on safety. The summaries follow from the table and the marks, and
// all of it is lost and built again when the device's server restarts.
#pragma once

#include <algorithm>

#include "core/protocol/word.h"

namespace tenure {

// Each summary comes in two views.
enum class View : uint8_t {
  kUnmarked,  // the free blocks that no standing mark covers
  kAll,       // every free block
};

// Hint, anyone live may CAS: the blocks of one group that workers mean to claim soon, and until when. It
// lapses by itself, so neither a dead worker's mark nor garbage needs repair. The device drops a block from
// its mark when the block is claimed or freed.
struct Mark {
  static constexpr uint32_t kBlocks = 32;
  static constexpr Duration kLongest = 2s;
  static constexpr uint32_t millis(DeviceTime time) { return time.time_since_epoch() / 1ms; }
  static constexpr uint32_t bit_of(Block block) { return 1U << raw(block) % kBlocks; }

  constexpr uint32_t standing_at(DeviceTime now) const {
    return until - millis(now) <= kLongest / 1ms ? blocks : 0;
  }
  // What stands of it, for at least `life` more.
  constexpr Mark renewed(DeviceTime now, Duration life) const {
    const uint32_t standing = standing_at(now);
    const uint32_t left = standing == 0 ? 0 : until - millis(now);
    return {standing, std::max(millis(now + life - 1ms) - millis(now), left) + millis(now)};
  }

  uint32_t blocks = 0;  // a bit for each
  uint32_t until = 0;   // millis()
};

struct Room {
  BlockCount free;
  BlockCount unmarked;  // of those; a mark that has lapsed may still count for a while
  Duration quiet;       // since anyone but the reader claimed or freed a block
};

// An entry of a list of free blocks. The list runs in the order of their addresses and then starts again. A
// load at entry N begins at the Nth block that its view shows. A load that finds too few, or passes many that
// are marked, ends in entries whose block is kNone.
struct FreeBlock {
  static constexpr Block kNone{UINT32_MAX};

  Block block;
  uint32_t generation;
  Mark mark;  // of its group
};

// Each list of blocks that await a sweep.
enum class Stale : uint8_t {
  kOfIncarnations,  // that are fenced
  kOfSlots,         // that are fenced, in incarnations that are live
};

// An entry of such a list. Each load goes on round the table from where the last one stopped, whoever made
// that, so sweepers share one pass. It takes whole segments, for as long as any would fit, and ends in
// entries whose word is free. Only managers and live agents may load it.
struct StaleBlock {
  static constexpr uint32_t kMostPerLoad = 1 << 16;
  static constexpr uint32_t kSegmentsPerLoad = 1024;  // that are in use, at most

  Block block{};
  uint32_t zero = 0;
  Word word;
};

// The stretches of free blocks in one segment.
struct Gaps {
  uint16_t leading;
  uint16_t trailing;
  uint16_t longest;  // of those that touch neither end
  uint16_t longest_at;
};

}  // namespace tenure
