#include "device/memory/capacity.h"

namespace tenure::device {
namespace {

constexpr Duration kRestPerBlock = 200ns;  // after a count
constexpr Duration kRestPerIndex = 5us;

BlockCount promised_by_last_server(const Memory& memory) {
  if (memory.superblock().promised != 0) return memory.superblock().promised - 1;
  // The figures of 0.5.0 do not say how high the capacity has been, only whether it spared any block.
  const Layout& layout = memory.layout();
  const Capacity& shown = memory.at(layout.capacity, 0);
  if (memory.at(layout.backing, 0).budget < shown.of(layout.blocks) * kBlockBytes) return 0;
  return shown.exceeded != 0 && shown.unwritten == 0 ? layout.blocks : shown.of(layout.blocks);
}

}  // namespace

CapacityKeeper::CapacityKeeper(Memory& memory, const Lanes& lanes, Census& census, Summaries& summaries,
                               Data& data, uint64_t budget, bool overcommit)
    : memory_(memory),
      lanes_(lanes),
      census_(census),
      summaries_(summaries),
      data_(data),
      budget_(budget),
      overcommit_(overcommit),
      enforced_(memory.at(memory.layout().backing, 0).budget) {
  census_.set_promised(promised_by_last_server(memory));
}

void CapacityKeeper::set_budget(uint64_t bytes, bool overcommit) {
  budget_ = bytes;
  overcommit_ = overcommit;
  if (overcommit) data_.set_budget(bytes);
}

// Granted blocks stay writable, also across a restart. So stores come under a lower budget only as blocks are
// released, and under a higher one before any more is granted.
void CapacityKeeper::tend(DeviceTime now) {
  const uint64_t budget = budget_;
  const bool overcommit = overcommit_;
  enforced_ = overcommit || budget == 0 ? budget : std::max(enforced_, budget);
  data_.set_budget(enforced_);
  data_.set_promised(!overcommit);

  const uint64_t backed = std::min(data_.backing().budget, budget == 0 ? UINT64_MAX : budget);
  set_capacity(overcommit ? memory_.layout().blocks : backed / kBlockBytes);
  census_.set_promised(overcommit ? 0 : std::max(census_.promised(), census_.capacity()));
  put(memory_.superblock().promised, census_.promised() + 1);
  if (now >= next_count_) count_unbacked(now);
  put(memory_.superblock().held, census_.capacity() - census_.free() + unbacked_);

  enforced_ = std::clamp((census_.capacity() + unbacked_) * kBlockBytes, budget, enforced_);
  data_.set_budget(enforced_);
}

void CapacityKeeper::set_capacity(BlockCount blocks) {
  if (blocks == census_.capacity()) return;
  if (blocks < census_.capacity()) census_.set_exceeded(true);
  census_.set_unwritten(0, 0);
  census_.set_capacity(blocks);
  summaries_.set_capacity(blocks);
  lanes_.drain(Lanes::Concern::kEveryone);  // so that no claim still goes by the old one
  next_count_ = {};
}

void CapacityKeeper::count_unbacked(DeviceTime now) {
  const BlockCount freed = census_.freed_unwritten();
  uint64_t unwritten = 0;
  unbacked_ = 0;
  next_count_ = now;
  if (census_.is_exceeded()) {
    summaries_.for_each_used_past_capacity([&](Block block) {
      ++unbacked_;
      next_count_ += kRestPerBlock;
      if (raw(block) < census_.promised()) return;
      const uint64_t written = data_.written_meanwhile(address_of(block));
      unwritten += kBlockBytes - written;
      if (written > kPageBytes) next_count_ += kRestPerIndex;
    });
  }
  census_.set_unwritten(unwritten / kBlockBytes, freed);
  census_.set_exceeded(unbacked_ > 0);
  Capacity& shown = memory_.at(memory_.layout().capacity, 0);
  put(shown.unbacked, memory_.layout().blocks - census_.capacity());
  put(shown.exceeded, unbacked_ > 0 ? 1 : 0);
  put(shown.unwritten, unwritten / kBlockBytes);
}

}  // namespace tenure::device
