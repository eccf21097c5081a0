// Tells an operator who waits for a drain how far it has got.
#pragma once

#include <fmt/core.h>

#include "core/config/size.h"
#include "tools/cli/command.h"

namespace tenure::cli {

class DrainProgress {
 public:
  explicit DrainProgress(const Common& common) : is_quiet_(common.json) {}

  void note(BlockCount held) {
    most_ = std::max(most_, held);
    const Instant now = Instant::clock::now();
    if (is_quiet_ || held == 0 || now < told_at_ + 2s || std::exchange(told_, held) == held) return;
    told_at_ = now;
    fmt::print(stderr, "{} of {} still to go\n", cluster::format_blocks(held), cluster::format_blocks(most_));
  }

 private:
  const bool is_quiet_;
  BlockCount most_ = 0;
  BlockCount told_ = 0;
  Instant told_at_ = Instant::clock::now();
};

}  // namespace tenure::cli
