// Each block's owner, as the replay has it.
#pragma once

#include "core/base/system.h"
#include "core/protocol/word.h"

namespace tenure::audit {

// Where the replay starts in mid-life it needs two more kinds of owner. They take the state that no word has.
inline constexpr Owner kUnknown = Owner::from_bits(3);
// All that a data access shows: some slot of this incarnation.
constexpr Owner some_slot_of(Head head, Incarnation incarnation) {
  return Owner::from_bits(Owner::holder(head, incarnation, Slot{1}).bits() | kUnknown.bits());
}
constexpr bool is_exact(Owner owner) { return owner.state() != kUnknown.state(); }

// Whether a CAS could have seen `seen` where the replay has `known`.
constexpr bool agrees(Owner known, Owner seen) {
  if (is_exact(known)) return known == seen;
  return known == kUnknown || (seen.state() == BlockState::kOwned &&
                               known == some_slot_of(seen.head(), Incarnation{seen.incarnation_bits()}));
}

// What is known of the device before the next record.
enum class Start : uint8_t {
  kEmpty,    // new memory: every block is free, and no head has attached
  kUnknown,  // anything: the checker learns each block and head when it first meets it
};

// Stored relative to the first owner of all, so that blocks which no record touches take no memory.
class Owners {
 public:
  Owners(BlockCount blocks, Start start)
      : memory_(blocks * sizeof(uint32_t)), initial_(start == Start::kEmpty ? 0 : kUnknown.bits()) {}

  bool were_unknown() const { return initial_ != 0; }
  Owner of(uint64_t block) const { return Owner::from_bits(memory_.as<uint32_t>()[block] ^ initial_); }
  void prefetch(uint64_t block) const { __builtin_prefetch(&memory_.as<uint32_t>()[block], 1); }
  void set(uint64_t block, Owner owner) { memory_.as<uint32_t>()[block] = owner.bits() ^ initial_; }

 private:
  Mapping memory_;
  uint32_t initial_;
};

}  // namespace tenure::audit
