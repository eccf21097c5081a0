// The ownership table, and the data accesses that depend on it. Here check and effect are made one step.
//
// A word is judged and changed under its segment's lock, which is never held across a system call.
// A data access instead pins its blocks, and only a CAS that would change a pinned word waits for it.
#pragma once

#include <bitset>

#include "device/memory/census.h"
#include "device/memory/data.h"
#include "device/memory/summaries.h"

namespace tenure::device {

class Table {
 public:
  Table(Memory& memory, Staging& staging, Census& census, Summaries& summaries, Data& data);

  // Runs the CAS at `first` and those after it in the same segment, and returns the index of the next.
  // Appends a Miss for each that fails.
  uint32_t swap(const Call& call, ByteView batch, uint32_t first, Answer& misses);

  // The same for a chain: runs the CAS at `first` and those after it between the same two owners, up to the
  // first miss.
  uint32_t swap_chained(const Call& call, ByteView batch, uint32_t first, Answer& misses);

  // Starts fetching all that a CAS of that block will touch.
  void prefetch(Block block) const;

  Status load(const Call& call, const Range& range, std::span<std::byte> out);
  Status store(const Call& call, const Range& range, ByteView bytes);

  // Completes the run of CASes that a killed server had logged. REQUIRES: nothing else runs.
  void redo(Lane lane, const log::Record& record);

 private:
  struct alignas(2 * kLineBytes) SegmentState {
    SpinLock lock;
    uint16_t pins;
    uint16_t waiting_swaps;  // these go before new accesses, which could otherwise hold up a fence for ever
    DeviceTime last_stamp;   // of any record that concerns one of its blocks
    std::bitset<kSegmentBlocks> pinned;
  };

  // Adjacent CASes that meet one fate, and so make one record.
  struct Run {
    Block first{};
    uint32_t words = 0;
    OwnerChange transfer;
    Status status = Status::kOk;
    bool over_share = false;  // with kQuota
  };

  class Access;

  Run await_run(const Call& call, ByteView batch, uint32_t first, SegmentState& segment) const;
  Run next_run(const Call& call, ByteView batch, uint32_t first) const;
  void carry_out(const Call& call, const Run& run, uint32_t index, Answer& misses);
  OwnerChange transfer_of(Owner from, Owner to) const;
  bool is_pinned(Block first, uint32_t blocks) const;
  void apply(Lane lane, Block first, uint32_t words, Owner from, Owner to);
  void note_parities(Lane lane, const Run& run);
  void renew(Lane lane, Block block);
  SegmentState& state_of(Block block) const { return segments_[raw(segment_of(block))]; }

  Memory& memory_;
  Staging& staging_;
  Census& census_;
  Summaries& summaries_;
  Data& data_;
  SparseArray<SegmentState> segments_;
};

}  // namespace tenure::device
