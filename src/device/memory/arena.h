// A range of the memory file that is handed out in pages and chunks, and reused from owner to owner.
//
// What always holds:
//  1. A chunk is vacant (it has no memory), ready (it has memory and is unused), or in use, whole
//     or as pages.
//  2. Only a ready chunk is handed out, so touching a piece never needs memory and cannot raise SIGBUS.
//  3. No list here outlives the server. The next one counts what is in use from the blocks' pieces.
//  4. It may serve while it counts. It then hands out only memory that lies past the last server's, or that
//  was
//     given back, and it counts what is given back too. So what nobody has counted at the end is free.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "core/base/mutex.h"
#include "device/memory/memory.h"
#include "device/memory/piece.h"

namespace tenure::device {

class Arena {
 public:
  struct Limits {
    uint64_t budget = 0;  // bytes, or 0 for no limit. The indexes of whole blocks are allowed on top
    uint64_t ready = 0;   // bytes to keep ready at all times
    unsigned cores = 1;   // half of which may get that memory at once
    uint64_t spared = 0;  // the arena neither hands out nor discards what lies before this offset
    uint64_t count_first = UINT64_MAX;  // an arena that reaches no further is counted before it serves
    uint64_t* extent = nullptr;         // where the next server finds how many chunks it reaches
    Backing last{};                     // the last server's figures, which stand until the count ends
    bool unmaps = true;
    bool is_for_data = false;  // so it stops short of filling the file system
    // How many more bytes the process can take without being killed, given those that are resident here.
    std::function<uint64_t(uint64_t)> memory_left{};
  };

  Arena(const Memory& memory, FileRange range, Limits limits);
  ~Arena();

  // At the start, `keep` is called for every piece in use, and then `end_count`. `sweep` then discards other
  // memory, a step at a time, and returns whether there is more.
  bool serves_while_counting() const { return serves_while_counting_; }
  bool is_counting() const { return counting_; }
  // Meanwhile the file has memory that `backing` does not count.
  bool is_recounting() const { return swept_ < counted_end_; }
  void keep(Piece piece);
  void end_count();
  bool sweep();

  std::byte* bytes_of(Piece piece) const {
    return windows_[raw(piece.page()) / kWindowPages] + raw(piece.page()) % kWindowPages * kPageBytes;
  }

  // None if the budget is used up or nothing is ready. It makes no system call.
  Piece take(Lane lane, Piece::Kind kind, uint64_t start);
  void give_back(Lane lane, Piece page);
  void give_back(std::span<const Piece> pieces);
  // Takes back the pages that lanes have in stock, so that any lane can have them, or their chunks.
  void gather();
  // Gets memory from the system for a piece of that kind. Returns whether another `take` is worth trying.
  bool grow_for(Piece::Kind kind);

  // Takes one step towards having neither too little nor too much ready, and returns whether there are more.
  // One thread calls it.
  bool balance(DeviceTime now);
  Backing backing() const;
  // What is in use above it stays, and nothing more is taken.
  void set_budget(uint64_t bytes);
  // Whether the budget was granted in full, and so fitted into the file system. See `Memory::room_for_data`.
  void set_promised(bool promised);

 private:
  enum class Chunk : uint64_t {};
  // The arena is mapped a window at a time, since the largest would not fit the address space.
  static constexpr uint64_t kWindowPages = FilePlan::kWindowBytes / kPageBytes;

  static constexpr uint64_t kWindowChunks = kWindowPages / kChunkPages;

  // Free pages that one lane takes and gives back without `lock_`. They count as used.
  struct alignas(2 * kLineBytes) Stock {
    SpinLock lock;
    std::vector<ArenaPage> pages ABSL_GUARDED_BY(lock);
  };

  static Chunk chunk_of(ArenaPage page) { return Chunk{raw(page) / kChunkPages}; }
  Chunk end() const { return Chunk{range_.bytes / kChunkBytes}; }
  FileRange range_of(Chunk first, Chunk end) const;
  uint64_t pages_left() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock_);
  bool may_grow() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock_);
  std::optional<Chunk> pop_ready() ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock_);
  void restock(std::vector<ArenaPage>& pages);
  void free(Chunk chunk, uint64_t pages) ABSL_EXCLUSIVE_LOCKS_REQUIRED(lock_);
  void map(uint64_t window, uint64_t windows = 1) ABSL_EXCLUSIVE_LOCKS_REQUIRED(vacancy_lock_);
  uint64_t memory_left(uint64_t resident) const;
  uint64_t find_room(uint64_t resident) const;
  bool may_take_a_chunk();
  bool grow();
  bool refill(uint64_t missing);
  void vacate(Chunk first, Chunk last);
  void give_up(Chunk chunk);
  uint64_t ready_goal() const;

  const Memory& memory_;
  const FileRange range_;
  const Limits limits_;
  const bool serves_while_counting_;
  const Chunk counted_end_;
  SparseArray<std::byte*> windows_;
  SparseArray<uint64_t> counted_;  // a bit for each page before counted_end_
  std::atomic<bool> counting_ = true;
  std::atomic<Chunk> swept_;
  std::atomic<bool> promised_ = false;
  std::atomic<uint64_t> room_ = 0;        // the most that the system would give, at the last look
  std::atomic<int64_t> safe_chunks_ = 0;  // that it may take before it asks `memory_left` again
  DeviceTime period_end_{};               // these two are `balance`'s own
  uint64_t surplus_ = 0;
  std::array<Stock, kMaxLanes> stocks_;

  mutable SpinLock lock_;
  uint64_t budget_ ABSL_GUARDED_BY(lock_) = limits_.budget;
  std::deque<Chunk> ready_ ABSL_GUARDED_BY(lock_);  // the last is the likeliest to be in a cache
  // A bit for each free page, of the chunks that also have some in use.
  std::map<Chunk, uint64_t> free_pages_ ABSL_GUARDED_BY(lock_);
  std::vector<ArenaPage> passing_ ABSL_GUARDED_BY(lock_);  // from lanes that free to lanes that store
  int64_t used_ ABSL_GUARDED_BY(lock_) = 0;                // bytes
  int64_t resident_chunks_ ABSL_GUARDED_BY(lock_) = 0;
  uint64_t chunks_in_transit_ ABSL_GUARDED_BY(lock_) = 0;  // resident, and becoming ready or vacant
  uint64_t fewest_ready_ ABSL_GUARDED_BY(lock_) = 0;       // in this period

  Mutex gathering_;
  Mutex sweeping_;
  Mutex vacancy_lock_;                                            // held across system calls
  std::map<Chunk, Chunk> vacant_ ABSL_GUARDED_BY(vacancy_lock_);  // from each run's first chunk to its end
  std::vector<Mapping> mappings_ ABSL_GUARDED_BY(vacancy_lock_);
};

}  // namespace tenure::device
