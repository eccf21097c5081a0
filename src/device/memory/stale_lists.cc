#include "device/memory/stale_lists.h"

#include "device/memory/leases.h"

namespace tenure::device {
namespace {

// An empty segment is passed over in much less time than one in use is read.
constexpr uint32_t kMostSegmentsPassed = 16 * StaleBlock::kSegmentsPerLoad;

}  // namespace

bool StaleLists::is_stale(Stale kind, Owner owner, DeviceTime now) const {
  const Standing incarnation = standing_of(owner, get(memory_.head(owner.head()).tenancy));
  if (kind == Stale::kOfIncarnations)
    return incarnation == Standing::kFenced && !is_leased(memory_, owner, now);
  return incarnation == Standing::kLive && owner.state() == BlockState::kOwned &&
         get(memory_.slot(owner.head(), owner.slot()).tenancy).standing() == Standing::kFenced &&
         !is_slot_leased(memory_, owner, now);
}

void StaleLists::list(Stale kind, Answer& out, size_t entries, DeviceTime now) {
  const Layout& layout = memory_.layout();
  // Only owners that are not stale are remembered, since a fenced slot may be opened again at any time.
  std::array<Owner, 4096> spared{};
  uint32_t read = 0;
  for (uint32_t left = std::min(layout.segments(), kMostSegmentsPassed);
       left > 0 && read < StaleBlock::kSegmentsPerLoad && entries >= kSegmentBlocks; --left) {
    const auto segment = static_cast<Segment>(segments_taken_[raw(kind)]++ % layout.segments());
    if (!is_in_use_(segment)) continue;
    ++read;
    const Block first = first_block_of(segment);
    const std::span words(&memory_.word(first), layout.blocks_in(segment));
    for (size_t index = 0; index < words.size(); ++index) {
      const Word word = get(words[index]);
      Owner& known = spared[(word.owner().bits() >> 2) % spared.size()];
      if (word.owner() == known || word.is_free()) continue;
      if (is_stale(kind, word.owner(), now)) {
        out.append(StaleBlock{.block = first + index, .word = word});
        --entries;
      } else {
        known = word.owner();
      }
    }
  }
}

}  // namespace tenure::device
