// The arithmetic of a device's memory budget.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "core/protocol/records.h"

namespace tenure::device {

// Three quarters of what the machine and this process's cgroups allow, less the metadata. It shares that
// equally with `neighbours` of those sizes, as far as they can use it. Past those limits the kernel kills,
// where a full tmpfs only fails the store.
uint64_t default_budget(BlockCount blocks, std::span<const BlockCount> neighbours,
                        const std::filesystem::path& root = "/");

// No less than the file of such a device takes once it is full.
uint64_t most_file_bytes(BlockCount blocks, uint64_t budget);

// What that much needs with its slack. No more than the room on which a device grants it.
uint64_t least_room_for(uint64_t granted);

// What a device would still take if all that it may have granted were written.
uint64_t yet_to_take(const Backing& backing);

struct Sharer {
  uint64_t wants = 0;
  uint64_t keeps = 0;  // whatever its part
};

// An equal part of `total`, and of what those others leave that want less than theirs or keep more.
uint64_t fair_part(uint64_t total, const std::vector<Sharer>& others);

// Other programs' use wavers. This keeps some slack for it, so that it neither fails a granted block's write
// nor moves the capacity.
class SteadyRoom {
 public:
  // Returns how much of `room` to count on.
  uint64_t follow(uint64_t room);

 private:
  uint64_t counted_ = 0;
};

}  // namespace tenure::device
