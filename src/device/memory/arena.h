// A range of the memory file that is handed out in pages and chunks, and reused from owner to owner.
//
// What always holds:
//  1. A chunk is vacant (it has no memory), ready (it has memory and is unused), or in use, whole or as
//  pages.
//  2. Only a ready chunk is handed out, so touching a piece never needs memory and cannot raise SIGBUS.
//  3. Nothing here outlives the server. The next one learns what is in use from the blocks' pieces.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/base/mutex.h"
#include "device/memory/memory.h"
#include "device/memory/piece.h"

namespace tenure::device {

class Arena {
 public:
  struct Limits {
    uint64_t budget = 0;  // bytes of pages and chunks, or 0 for no limit. Indexes have an allowance on top
    uint64_t ready = 0;   // bytes to keep ready at all times
    uint64_t spared = 0;  // the arena neither hands out nor discards what lies before this offset
  };

  Arena(const Memory& memory, FileRange range, Limits limits);

  // At the start: `keep` is called for every piece in use, and `open` then discards all other memory.
  void keep(Piece piece);
  void open();

  std::byte* bytes_of(Piece piece) const {
    return windows_[raw(piece.page()) / kWindowPages] + raw(piece.page()) % kWindowPages * kPageBytes;
  }

  // None if the budget is used up or nothing is ready. It makes no system call.
  Piece take(Piece::Kind kind, uint64_t start);
  void give_back(Piece piece);
  // Gets memory from the system for a piece of that kind. Returns whether another `take` is worth trying.
  bool grow_for(Piece::Kind kind);

  // Takes one step towards having neither too little nor too much ready, and returns whether there are more.
  // One thread calls it.
  bool balance(DeviceTime now);
  Backing backing() const;

 private:
  enum class Chunk : uint64_t {};
  // The arena is mapped a window at a time, since the largest would not fit the address space.
  static constexpr uint64_t kWindowPages = FilePlan::kWindowBytes / kPageBytes;

  static Chunk chunk_of(ArenaPage page) { return Chunk{raw(page) / kChunkPages}; }
  FileRange range_of(Chunk first, Chunk end) const;
  bool is_within_budget(Piece::Kind kind) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock_);
  std::optional<Chunk> pop_ready() ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock_);
  std::byte* map(Chunk chunk) ABSL_EXCLUSIVE_LOCKS_REQUIRED(vacancy_lock_);
  bool grow();
  bool refill(uint64_t missing);
  void vacate(Chunk chunk);
  uint64_t ready_goal() const;

  const Memory& memory_;
  const FileRange range_;
  const Limits limits_;
  const uint64_t most_chunks_;
  SparseArray<std::byte*> windows_;
  std::atomic<uint64_t> room_ = 0;  // what the file system had left at the last look
  DeviceTime period_end_{};         // these two are `balance`'s own
  uint64_t surplus_ = 0;

  mutable SpinLock lock_;
  std::deque<Chunk> ready_ ABSL_GUARDED_BY(lock_);  // the last is the likeliest to be in a cache
  std::map<Chunk, uint64_t> free_pages_
      ABSL_GUARDED_BY(lock_);  // a bit for each, of chunks that have both kinds
  uint64_t used_ ABSL_GUARDED_BY(lock_) = 0;
  uint64_t resident_chunks_ ABSL_GUARDED_BY(lock_) = 0;
  uint64_t chunks_in_transit_ ABSL_GUARDED_BY(lock_) = 0;  // resident, and becoming ready or vacant
  uint64_t fewest_ready_ ABSL_GUARDED_BY(lock_) = 0;       // in this period

  Mutex vacancy_lock_;                                            // held across system calls
  std::map<Chunk, Chunk> vacant_ ABSL_GUARDED_BY(vacancy_lock_);  // from each run's first chunk to its end
  std::vector<Mapping> mappings_ ABSL_GUARDED_BY(vacancy_lock_);
  std::map<Chunk, uint64_t> kept_pages_;  // until `open`
};

}  // namespace tenure::device
