// Which of a leaving host's blocks go together. A value may lie in several, and survives only if one host
// gets them all, or it is copied first.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/cache/index.h"

namespace tenure::cache {

using BytesBySpace = std::map<NamespaceId, uint64_t>;

// What a shared value takes of an index's links, which run out before its entries.
constexpr uint64_t links_for(size_t pieces) { return pieces + 1; }

struct Lot {
  void add(const Lot& other);

  std::vector<BlockId> blocks;
  BytesBySpace spaces;   // of the shared values that lie wholly in them
  uint64_t links = 0;    // of the same
  uint64_t devices = 0;  // a bit for each of theirs
  Instant hottest = Instant::min();
};

// A shared value that an heir could copy.
struct LooseValue {
  Instant used;
  EntryRef entry;
  NamespaceId space{};
  uint64_t bytes = 0;
  uint64_t devices = 0;  // a bit for each on which it lies
};

// The shared values that are left to give, the most recently used first. Each list takes a walk of the index,
// and so is kept from one parcel to the next. REQUIRES: no value comes or moves meanwhile.
class Stock {
 public:
  struct Way {
    uint64_t device = 0;       // its bit, or 0 if the block must wait, and all of its lot with it
    bool is_forsaken = false;  // so the other blocks of its values go without it
  };

  // With a way for each block.
  Stock(const Index& index, std::vector<Way> ways);

  // As many as keep the values whole. Where one would have more than `most` blocks, the values that were used
  // longest ago are severed.
  const std::vector<Lot>& lots(BlockCount most = kMaxCacheBlocks);
  // Some blocks for which values wait.
  const std::set<BlockId>& obstacles() const { return obstacles_; }
  // Some of them may have gone since.
  std::span<const LooseValue> values();
  bool has(EntryRef value) const;
  std::vector<LooseValue> severed_by(const Lot& cut) const { return list(&cut); }
  bool lacks(BlockId id) const { return raw(id) >= ways_.size() || ways_[raw(id)].device == 0; }
  // Leaves out the whole lot of each.
  void remove(std::span<const BlockId> ids);

 private:
  std::vector<Lot> divide(BlockCount most);
  std::vector<LooseValue> list(const Lot* cut) const;

  const Index& index_;
  std::vector<Way> ways_;
  std::set<BlockId> obstacles_;
  std::map<BlockCount, std::vector<Lot>> lots_;  // by their limit
  std::optional<std::vector<LooseValue>> values_;
  size_t gone_ = 0;  // of those, at their front
};

}  // namespace tenure::cache
