// Where on a device a run could soonest be free.
#pragma once

#include <map>
#include <set>

#include "core/protocol/clearing.h"
#include "core/runtime/channel.h"

namespace tenure::manager {

// A worker that can be counted on to let go of a given block.
struct Holder {
  static constexpr unsigned kListener = 1;
  static constexpr unsigned kEvicting = 16;

  unsigned slowness = kListener;
  bool is_owed = false;  // it would lose those values, though its host is below an even share
};
using Holders = std::map<Clearing::Party, Holder>;

std::optional<Clearing::Party> holder_of(Word word);

struct RunTerms {
  Clearing::Party party = 0;
  Head head{};
  BlockCount blocks = 0;
  bool is_rich = false;       // the run would take its host above an even share
  std::set<Block> shunned{};  // a place must have none of these
};

// Reads a bounded part of the table: the emptiest segments, and as many more by chance.
// The place overlaps none of those that are `taken`.
Task<std::optional<Clearing>> find_place(Channel& channel, const Layout& layout, RunTerms terms,
                                         const Holders& holders, std::vector<Clearing> taken);

}  // namespace tenure::manager
