// Blocks and then bodies are moved one at a time, in the order of their roots, and the superblock names the
// first that is not done. Its old bytes are left alone until it is, so a kill only makes it start over.
#include "device/memory/upgrade.h"

#include <set>

#include "device/memory/data.h"

namespace tenure::device {
namespace {

constexpr uint8_t kOwnersContents = 1;  // layout 1's flag for a block whose memory is its present owner's
// Chunks that stay where they are can be spread over more windows than a process may map.
constexpr size_t kMostWindows = 16384;

class Mover {
 public:
  // `old_offset` is where layout 1 kept the area's bytes in the file.
  Mover(const Memory& memory, const Data::Area& area, uint64_t old_offset)
      : memory_(memory),
        area_(area),
        old_{old_offset, area.roots.size() * area.unit_bytes},
        holds_blocks_(old_offset == area.arena.offset),
        data_(memory, area, {.spared = holds_blocks_ ? old_.bytes : 0}) {}

  void run() {
    std::map<uint64_t, std::vector<FileRange>> by_unit;
    for (const FileRange range : memory_.resident_parts_of(old_)) {
      for (uint64_t at = range.offset; at < range.end();) {
        const uint64_t end = std::min(range.end(), (at / kChunkBytes + 1) * kChunkBytes);
        by_unit[(at - old_.offset) / area_.unit_bytes].push_back({at, end - at});
        at = end;
      }
    }
    for (const auto& [unit, parts] : by_unit) move_unit(unit, parts);
  }

 private:
  void move_unit(uint64_t unit, const std::vector<FileRange>& parts) {
    uint64_t& next = memory_.superblock().upgrade_next;
    const uint64_t number = 1 + (&area_.roots[unit] - memory_.roots().data());
    if (number < next) return;
    put(next, number, std::memory_order_seq_cst);
    std::vector<FileRange> spent;
    const bool is_blank = holds_blocks_ && memory_.old_contents(static_cast<Block>(unit)) != kOwnersContents;
    for (const FileRange part : parts) {
      if (is_blank || !move(part)) spent.push_back(part);
    }
    put(next, number + 1, std::memory_order_seq_cst);
    for (const FileRange part : spent) memory_.discard(part);
  }

  // Returns whether the bytes stay where they are.
  bool move(FileRange part) {
    const uint64_t offset = part.offset - old_.offset;
    const Address address = area_.start + offset;
    if (holds_blocks_ && part.bytes == kChunkBytes && windows_.size() < kMostWindows) {
      windows_.insert(offset / FilePlan::kWindowBytes);
      need(data_.adopt(address, ArenaPage{offset / kPageBytes}));
      return true;
    }
    buffer_.resize(part.bytes);
    memory_.read(part.offset, buffer_);
    need(data_.make_room(address, part.bytes));
    data_.write(address, buffer_);
    return false;
  }

  static void need(bool found) {
    if (found) return;
    throw std::runtime_error(
        "no room to upgrade the device's memory; free some on its tmpfs and start it again: nothing is lost");
  }

  const Memory& memory_;
  const Data::Area area_;
  const FileRange old_;
  const bool holds_blocks_;
  Data data_;
  std::set<uint64_t> windows_;
  Bytes buffer_;
};

}  // namespace

void finish_upgrade(const Memory& memory) {
  uint64_t& next = memory.superblock().upgrade_next;
  if (next == 0) return;
  if (next <= memory.roots().size()) put(memory.roots()[next - 1], Piece());
  const FilePlan& plan = memory.plan();
  Mover(memory, Data::blocks_of(memory), plan.block_arena.offset).run();
  Mover(memory, Data::bodies_of(memory), plan.old_bodies.offset).run();
  memory.discard(plan.old_bodies);
  memory.discard({plan.old_contents, plan.control - plan.old_contents});
  put(next, 0);
}

}  // namespace tenure::device
