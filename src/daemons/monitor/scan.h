// Reading a device's table a piece at a time, so that the largest pool takes 1 MiB.
#pragma once

#include "control/pool/replicas.h"

namespace tenure::monitor {

inline constexpr BlockCount kPieceBlocks = (1 << 20) / sizeof(Word);

// The words from `first`, a multiple of kPieceBlocks, up to the next one or the device's end.
inline Task<control::Loaded<Word>> read_piece(control::ManagerPort& port, BlockCount first) {
  const uint64_t count = std::min(kPieceBlocks, port.layout.blocks - first);
  return control::read_region(port.reader, Region<Word>{port.layout.table.at(first), count}, count);
}

// Visits each piece in order. One that the device counts as empty is not read, and has no words.
using Visit = std::function<void(PoolBlock first, BlockCount count, std::span<const Word> words)>;
Task<Status> scan_table(control::ManagerPort& port, Visit visit);

// Whether a word of the table names an incarnation that is no longer live.
bool is_stale(Owner owner, const control::Heads& heads);

}  // namespace tenure::monitor
