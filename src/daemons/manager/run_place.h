// Where on a device a run could soonest be free.
#pragma once

#include <map>
#include <set>

#include "core/protocol/clearing.h"
#include "core/runtime/channel.h"

namespace tenure::manager {

// By worker, how slowly it lets go of a given block. One that is missing cannot be counted on to.
using Slowness = std::map<Clearing::Party, unsigned>;
inline constexpr unsigned kListener = 1;

std::optional<Clearing::Party> holder_of(Word word);
// Whether the place's party has some of its `words`.
bool is_won(Clearing place, std::span<const Word> words);

struct RunTerms {
  BlockCount blocks = 0;
  Slowness slowness;
  std::set<Block> shunned;  // a place must have none of these
};

// The best among `words`, which begin at the group of `first`, with its cost. It names no party.
std::optional<std::pair<uint64_t, Clearing>> best_place(Block first, std::span<const Word> words,
                                                        const RunTerms& terms);

// Reads a bounded part of the table: the emptiest segments, and as many more by chance.
Task<std::optional<Clearing>> find_place(Channel& channel, const Layout& layout, const RunTerms& terms);

}  // namespace tenure::manager
