// The text in which a worker lists its blocks. It takes one or two bytes for a scattered block, so that one
// answer holds a host's lists even if the host has most of the largest pool. See docs/formats/agent.md.
#pragma once

#include <string>
#include <vector>

#include "core/base/units.h"

namespace tenure::agent {

struct Run {
  PoolBlock first = 0;
  BlockCount count = 0;
  auto operator<=>(const Run&) const = default;
};

// Some of one device's blocks, which may be added in any order and more than once.
class BlockList {
 public:
  BlockList(PoolBlock first, BlockCount blocks) : first_(first), bits_((blocks + 63) / 64) {}

  void add(Block block) { bits_[raw(block) / 64] |= uint64_t{1} << raw(block) % 64; }
  std::string text() const;

  // Appends the runs of such a text. False if it is malformed.
  static bool parse(std::string_view text, std::vector<Run>& runs);

 private:
  const PoolBlock first_;
  std::vector<uint64_t> bits_;
};

}  // namespace tenure::agent
