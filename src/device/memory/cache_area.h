// The pool-wide cache's old epochs and its hints, and its roll of keepers. A page gets its memory when a
// member first changes it. Where a hint was refused that memory, the page's buckets have a flag for every
// key.
#pragma once

#include <bitset>

#include "core/base/mutex.h"
#include "device/memory/control_area.h"
#include "device/memory/gate.h"
#include "device/memory/members.h"
#include "device/memory/staging.h"

namespace tenure::device {

class CacheArea {
 public:
  CacheArea(const Memory& memory, Staging& staging, const ControlArea& control, const Gate& gate,
            const Members& members);

  // REQUIRES: whole records of one region.
  Status load(const Call& call, const Range& range, std::span<std::byte> out);
  void swap(const Call& call, const Cas& cas, uint32_t index, Answer& misses);
  // Its host is on the roll while that worker lives, and then while it may have left its blocks to the next.
  // So it is if it has ceased to be a member, since it may become one again.
  // A host that joins the roll is a newcomer, until a keeper that `reports` says that its hints are here.
  void enrol(const Caller& keeper, bool reports);
  // The answer to an empty CAS. A non-member that `hears` it is told if an erasure has just failed.
  Status tell_membership(const Call& call, bool hears) const;

 private:
  enum class Page : uint8_t { kUnseen, kBlank, kRefused, kBacked };

  uint64_t offset_of(Address address) const {
    return raw(address) - raw(memory_.layout().clear_epochs.start);
  }
  uint64_t* word_at(Address address);  // null if it may have no memory, and so is 0
  uint64_t bits_at(Address address, DeviceTime now);
  [[nodiscard]] bool back(Address address, DeviceTime now);
  bool allows(const Caller& caller, const Cas& cas) const;
  bool awaits_sweep(const Caller& keeper) const;
  bool awaits_next_keeper(Head head) const;
  bool is_on_the_roll(Head head);
  std::array<KeeperRoll, 2> rolls();  // of all, and of the newcomers
  SpinLock& lock_of(Address address) { return locks_[raw(address) / sizeof(HintBucket) % locks_.size()]; }

  const Memory& memory_;
  Staging& staging_;
  const ControlArea& control_;
  const Gate& gate_;
  const Members& members_;
  const Mapping words_;
  const SparseArray<Page> pages_;
  std::array<SpinLock, 256> locks_;  // so that a CAS's record can come before its effect
  Mutex backing_;                    // for every page's way on from kBlank
  std::atomic<DeviceTime> erasure_waits_until_{};
  Mutex enrolling_;  // for every head's keeper
  std::bitset<kMaxHeads> newcomers_ ABSL_GUARDED_BY(enrolling_);
};

}  // namespace tenure::device
