// The blocks' bytes, and the memory behind them.
//
// Freeing a block only marks it blank: from then on it reads as zeros. Its memory goes back later, in scrub()
// or at its next store. No change of owner undoes the mark, so scrubbing never holds up a claim.
#pragma once

#include <bitset>
#include <vector>

#include "device/memory.h"

namespace tenure::device {

class Data {
 public:
  // `budget` is in bytes, or 0 for no limit.
  Data(Memory& memory, uint64_t budget);

  // REQUIRES, for these four: nobody else accesses the blocks or changes their words.
  void blank(Block block) {
    if (get(memory_.contents(block)) == Contents::kOwners) mark_blank(block);
  }
  void read(Address address, std::span<std::byte> out) const;
  [[nodiscard]] bool make_room(Address address, uint64_t length);
  void write(Address address, ByteView bytes) const { memory_.write(address, bytes); }  // after make_room

  // Returns whether there is more to give back. Any thread may call it.
  bool scrub();

 private:
  using Pages = std::bitset<kBlockBytes / kPageBytes>;

  void mark_blank(Block block);
  void queue(Segment segment);
  bool discard_if_blank(Block block);
  bool allocate(Address address, uint64_t length);
  void set_resident(Address address, uint64_t length);

  Memory& memory_;
  const uint64_t budget_pages_;
  SparseArray<Pages> pages_;  // by block: those known to have memory. With a budget, all that have it
  SparseArray<bool> queued_;  // by segment
  alignas(kLineBytes) std::atomic<uint64_t> resident_pages_ = 0;
  SpinLock queue_lock_;
  std::vector<Segment> queue_;  // segments that may have blank blocks
};

}  // namespace tenure::device
