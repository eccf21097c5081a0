#include "client/worker/back/memory_room.h"

#include <algorithm>

#include "core/protocol/fair_records.h"

namespace tenure::worker {
namespace {

// The part of its own memory that a worker leaves unused. The managers leave more, so their shares bind
// first.
constexpr uint64_t kMarginDivisor = 32;
// A reading may fall between a victim's end and the write that replaces it. So there is room for one more
// claim, up to this part of what the worker holds.
constexpr int64_t kSlackDivisor = 8;

}  // namespace

// Nobody knows whose blocks have the memory, so each estimate errs toward fewer blocks gained and fewer
// ended.
MemoryRoom::MemoryRoom(const Backing& backing, BlockCount held, BlockCount reserved, bool just_failed)
    : held_(static_cast<int64_t>(held)) {
  const uint64_t used = backing.used_for_data();
  if (2 * used <= backing.budget) return;
  const BlockCount written = beyond(held, reserved);
  const uint64_t most_own = std::min(written * kBlockBytes, used);
  const uint64_t margin = most_own / kMarginDivisor;
  const uint64_t spare = beyond(backing.budget, used);
  const uint64_t each = written == 0 ? kBlockBytes : std::max<uint64_t>(most_own / written, 1);
  const BlockCount owed =
      std::min((beyond(margin, spare) + kBlockBytes - 1) / kBlockBytes, written / kMarginDivisor);
  const bool in_vain = used - most_own >= backing.budget;
  const BlockCount more = std::min<BlockCount>(beyond(spare, margin) / each, INT32_MAX);
  least_ = in_vain || just_failed ? -held_ : 0;
  left_ = in_vain ? -held_ : static_cast<int64_t>(more) - static_cast<int64_t>(owed + reserved);
}

std::optional<int64_t> MemoryRoom::left(BlockCount held, BlockCount blocks) const {
  if (!left_) return std::nullopt;
  const auto size = static_cast<int64_t>(blocks);
  const int64_t all = std::max(least_, *left_ - std::min(size, held_ / kSlackDivisor));
  // Other workers see the same room, so it takes half, or one claim.
  const int64_t own = std::min(all, std::max(size, (all + 1) / 2));
  // Blocks that it has gained since may never be written, so they are no debt.
  return std::max(own + held_ - static_cast<int64_t>(held), std::min<int64_t>(own, 0));
}

}  // namespace tenure::worker
