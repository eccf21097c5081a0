// Who owns each block of a pool, as its devices say.
#pragma once

#include "control/pool/operator.h"
#include "core/net/loop.h"

namespace tenure::bench {

// Throws if a device does not answer.
std::vector<Owner> read_owners(net::Loop& loop, control::Operator& pool, size_t devices);

// Writes "first_block,blocks,head,slot" for each run of blocks with one owner. Free blocks are left out.
void write_map(const std::filesystem::path& file, std::span<const Owner> owners);

}  // namespace tenure::bench
