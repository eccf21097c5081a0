// The memory that this process lets devices on its machine map. A forked child begins with none.
#pragma once

#include <atomic>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/system.h"

namespace tenure {

struct SharedRegion {
  bool holds(ByteView part) const {
    const size_t before =
        reinterpret_cast<uintptr_t>(part.data()) - reinterpret_cast<uintptr_t>(bytes.data());
    return before <= bytes.size() && part.size() <= bytes.size() - before && !ended;
  }

  const Fd file;
  const uint64_t offset;  // in the file
  const ByteView bytes;
  const bool is_private;  // the program did not ask to share it with its children
  std::atomic<bool> ended = false;
  std::atomic<Instant> rests_until{};  // it is not offered before then
};

// The region lasts until the last copy of the result is gone. REQUIRES: `bytes` are mapped that long.
std::shared_ptr<const void> add_region(Fd file, uint64_t offset, ByteView bytes, bool is_private = false);
bool has_regions();
std::shared_ptr<SharedRegion> region_of(ByteView bytes);  // or null
bool is_a_parents_private(ByteView bytes);

}  // namespace tenure
