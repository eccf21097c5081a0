// The blocks that a worker believes to be free, in the segments that are its homes.
// It holds none of them: anyone may claim one first, and the worker's CAS then misses.
#pragma once

#include "worker/port.h"

namespace tenure::worker {

class Stock {
 public:
  struct Shelf {
    Segment segment{};
    Home home;  // the hint that this worker wrote
    Instant renew_at;
    Entries free;  // taken from the back
  };

  BlockCount size() const { return size_; }
  std::span<Shelf> shelves() { return shelves_; }

  // Replaces whatever was known of that segment.
  void put(Shelf shelf);
  void forget(Segment segment);
  // A block that this worker has just freed. Outside its homes it is left for others to find.
  void put_back(const Entry& entry);

  // Appends to `out`, from the oldest shelf first. REQUIRES: count <= size().
  void take(BlockCount count, Entries& out);
  // Appends `count` adjacent blocks in rising order, if there are such.
  bool take_run(BlockCount count, Entries& out);

  // The homes left since the last call, whose hints should be cleared.
  std::vector<std::pair<Segment, Home>> take_left() { return std::exchange(left_, {}); }

 private:
  std::vector<Shelf>::iterator find(Segment segment);
  void leave_bare_shelves();

  std::vector<Shelf> shelves_;
  std::vector<std::pair<Segment, Home>> left_;
  BlockCount size_ = 0;
};

// The first `count` adjacent blocks, or none. REQUIRES: `free` is in rising order.
std::span<const Entry> first_run(std::span<const Entry> free, BlockCount count);

}  // namespace tenure::worker
