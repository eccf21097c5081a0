// Which of a leaving host's blocks go together. A value may lie in several, and survives only if one host
// gets them all, or it is copied first.
#pragma once

#include <map>
#include <vector>

#include "client/cache/index.h"

namespace tenure::cache {

using BytesBySpace = std::map<NamespaceId, uint64_t>;

struct Lot {
  void add(const Lot& other);
  NamespaceId main_space() const;

  std::vector<BlockId> blocks;
  uint64_t bytes = 0;    // of the shared values that lie wholly in them
  BytesBySpace spaces;   // the same
  uint64_t devices = 0;  // a bit for each of theirs, which divide() leaves to its caller
  Instant hottest = Instant::min();
  Instant coldest = Instant::max();  // of the blocks, each by the latest use of its values
};

// A shared value that an heir could copy.
struct LooseValue {
  Instant used;
  EntryRef entry;
  NamespaceId space{};
  uint64_t bytes = 0;
  uint64_t devices = 0;  // a bit for each on which it lies
};

// The blocks of the shared values, in as many lots as keep them whole, the most recently used first. Where a
// lot would have more than `most` blocks, the values that were used longest ago are severed.
std::vector<Lot> divide(const Index& index, BlockCount most = kMaxCacheBlocks);

// The most recently used first. `ways` has the bit of each block's device, or 0 if that block must wait. With
// a `cut`, only the values that it would sever.
std::vector<LooseValue> loose_values(const Index& index, std::span<const uint64_t> ways, const Lot* cut);

}  // namespace tenure::cache
