// Sizes as people type and read them.
#pragma once

#include <string>
#include <string_view>

#include "core/base/units.h"

namespace tenure::cluster {

// "8TiB", "8 tib", "512M", "4096": in bytes, with every unit a power of 1024. Throws std::invalid_argument.
uint64_t parse_size(std::string_view text);

// "8 TiB", "1.5 GiB": rounded to two decimals, so not for storing.
std::string format_size(uint64_t bytes);

inline std::string format_blocks(BlockCount blocks) { return format_size(blocks * kBlockBytes); }

// Rounded down, so that nearly all does not read as all.
std::string format_part(BlockCount part, BlockCount whole);

// Throws std::invalid_argument unless `bytes` is a whole number of blocks, from one to kMaxPoolBlocks.
BlockCount whole_blocks(uint64_t bytes);

}  // namespace tenure::cluster
