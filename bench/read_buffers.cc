#include "bench/read_buffers.h"

#include <sys/mman.h>

#include <algorithm>

namespace tenure::bench {

ReadBuffers::ReadBuffers(BlockCount blocks) : lent_(blocks) {
  if (blocks == 0) return;
  memory_ = Mapping(blocks * kUnitBytes);
  // Otherwise page faults take most of the processor while a backlog grows.
  madvise(memory_.bytes().data(), memory_.bytes().size(), MADV_HUGEPAGE);
}

size_t ReadBuffers::find(BlockCount blocks) const {
  return std::search_n(lent_.begin(), lent_.end(), blocks, 0) - lent_.begin();
}

std::span<std::byte> ReadBuffers::lend(BlockCount blocks) {
  const size_t first = find(blocks);
  std::ranges::fill(std::span(lent_).subspan(first, blocks), 1);
  ever_used_ = std::max(ever_used_, first + blocks);
  return memory_.bytes().subspan(first * kUnitBytes + turn_++ % kShifts * kShiftBytes, blocks * kBlockBytes);
}

void ReadBuffers::take_back(ByteView buffer) {
  const size_t first = (buffer.data() - memory_.bytes().data()) / kUnitBytes;
  std::ranges::fill(std::span(lent_).subspan(first, buffer.size() / kBlockBytes), 0);
}

}  // namespace tenure::bench
