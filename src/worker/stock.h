// The blocks that a worker believes to be free, in the segments that are its homes.
// It holds none of them: anyone may claim one first, and the worker's CAS then misses.
#pragma once

#include "worker/port.h"

namespace tenure::worker {

// The first `count` adjacent blocks, or none. REQUIRES: `free` is in rising order.
std::span<const Entry> first_run(std::span<const Entry> free, BlockCount count);

class Stock {
 public:
  struct Shelf {
    Segment segment{};
    Home home;  // the hint that this worker wrote, if any
    Instant renew_at;
    Entries free;           // taken from the back
    bool for_runs = false;  // kept from scattered claims, and in falling order
  };

  BlockCount size() const { return size_; }  // for scattered claims
  std::span<Shelf> shelves() { return shelves_; }

  // Replaces whatever was known of that segment.
  void put(Shelf shelf);
  void forget(Segment segment);
  // Takes back a block that this worker has just freed. Where it is not kept, it is left for others to find.
  enum class Keep : uint8_t { kInHomes, kAnywhere };
  void put_back(const Entry& entry, Keep keep);

  // Appends to `out`, from the oldest shelf first. REQUIRES: count <= size().
  void take(BlockCount count, Entries& out);
  // Appends `count` adjacent blocks in rising order, if the shelves for runs have such.
  bool take_run(BlockCount count, Entries& out);
  bool has_run(BlockCount count) const { return !find_run(count).empty(); }

  // Leaves all but the `count` roomiest shelves for runs.
  void keep_for_runs(size_t count);

  // The homes left since the last call, whose hints should be cleared.
  std::vector<Shelf> take_left() { return std::exchange(left_, {}); }

 private:
  std::vector<Shelf>::iterator find(Segment segment);
  std::vector<const Shelf*> shelves_for_runs() const;
  Entries find_run(BlockCount count) const;
  void leave_bare_shelves();

  std::vector<Shelf> shelves_;
  std::vector<Shelf> left_;
  BlockCount size_ = 0;
};

}  // namespace tenure::worker
