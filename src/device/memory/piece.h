// One word of the map from a block's bytes to the memory behind them. See docs/formats/memory.md.
#pragma once

#include "device/memory/sync.h"

namespace tenure::device {

enum class ArenaPage : uint64_t {};  // 4 KiB, counted from the start of its arena

inline constexpr uint64_t kChunkBytes = 256 << 10;
inline constexpr uint32_t kChunkPages = kChunkBytes / kPageBytes;
inline constexpr uint32_t kBlockPages = kBlockBytes / kPageBytes;

class Piece {
 public:
  enum class Kind : uint8_t {
    kNone,
    kPage,   // 4 KiB of a block
    kChunk,  // 256 KiB of a block, aligned in both the block and the arena
    kIndex,  // a page that has a Piece for each page of a block. A chunk's is at its first page
  };
  static constexpr uint64_t bytes_of(Kind kind) { return kind == Kind::kChunk ? kChunkBytes : kPageBytes; }

  constexpr Piece() = default;
  // `start` is the offset in the block.
  constexpr Piece(Kind kind, ArenaPage page, uint64_t start = 0)
      : bits_(raw(page) << 24 | start / kPageBytes << 2 | raw(kind)) {}

  // A root that covers nothing, but in which 0.5.1 held a page for the block's next store.
  constexpr bool keeps_page() const { return (bits_ & (kKeeps | 3)) == kKeeps; }

  constexpr Kind kind() const { return static_cast<Kind>(bits_ & 3); }
  constexpr explicit operator bool() const { return kind() != Kind::kNone; }
  constexpr bool operator==(const Piece&) const = default;
  constexpr ArenaPage page() const { return ArenaPage{bits_ >> 24}; }
  constexpr uint64_t start() const { return (bits_ >> 2) % kBlockPages * kPageBytes; }
  constexpr uint64_t end() const { return start() + bytes_of(kind()); }

  // The length of the prefix that is the present owner's. The rest holds an earlier owner's bytes, and reads
  // as zeros.
  constexpr uint64_t valid() const { return (bits_ & kValidBits) >> 11 << 6; }
  // REQUIRES: whole lines.
  constexpr Piece valid_up_to(uint64_t bytes) const {
    Piece longer;
    longer.bits_ = (bits_ & ~kValidBits) | bytes >> 6 << 11;
    return longer;
  }

 private:
  static constexpr uint64_t kKeeps = 4;
  static constexpr uint64_t kValidBits = uint64_t{0x1fff} << 11;
  uint64_t bits_ = 0;
};

static_assert(kBlockPages * sizeof(Piece) == kPageBytes && kLineBytes == 1 << 6);

}  // namespace tenure::device
