// One reading of the whole table: a map of the pool by owner, and its free extents.
#pragma once

#include "control/pool/pool_client.h"

namespace tenure::monitor {

struct PoolMap {
  static constexpr size_t kMaxCells = 8192;

  // Consecutive blocks of the pool.
  struct Cell {
    uint32_t read = 0;
    uint32_t used = 0;
    uint32_t stale = 0;  // of those used: awaiting a sweep
    Head owner{};        // of the most
    uint32_t owners_part = 0;
  };

  explicit PoolMap(BlockCount pool_blocks);

  // Takes a device's pieces in order, and then end_device(). One that is empty need have no words. `first` is
  // a place on the map.
  void add(PoolBlock first, BlockCount count, std::span<const Word> words, const control::Heads& heads);
  void end_device();
  // Until end_device(), free blocks from this place on are past the capacity, and count as unread.
  void back_only_before(PoolBlock place) { backed_end_ = place; }

  DeviceTime began;
  bool whole = true;             // every device of the pool was read to its end
  std::vector<BlockSpan> spans;  // the blocks of each device that the map shows, one after another
  BlockCount cell_blocks = 1;
  std::vector<Cell> cells;
  BlockCount largest_free = 0;
  std::vector<BlockCount> free_by_size;  // [n]: the free blocks in extents of at least 2^n and under 2^(n+1)

 private:
  void add_run(PoolBlock first, BlockCount count, Owner owner, bool stale);
  void end_extent();

  bool grants_ = true;  // the current device: the free blocks of one that drains are no room
  PoolBlock backed_end_ = kMaxPoolBlocks;
  BlockCount extent_ = 0;
  size_t cell_ = 0;
  std::vector<uint32_t> parts_ = std::vector<uint32_t>(kMaxHeads);  // of the current cell, by head
};

// Surveys the pool when asked, but for no more than a tenth of the time, and at most once a second.
class PoolMapper {
 public:
  // Waits until `deadline` for a survey that is under way. Null until one has ended.
  Task<std::shared_ptr<const PoolMap>> latest(std::shared_ptr<control::PoolView> view,
                                              std::vector<control::Heads> heads, Instant deadline);

 private:
  Task<> survey(std::shared_ptr<control::PoolView> view, std::vector<control::Heads> heads);

  std::shared_ptr<const PoolMap> latest_;
  Instant next_;
  Task<> task_;
};

}  // namespace tenure::monitor
