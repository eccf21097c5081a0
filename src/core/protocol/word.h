// The ownership table's word: the only truth about who holds a block.
//
// What always holds:
//  1. A word changes only by a CAS that the device's guard allowed, so a block has at most one owner.
//  2. Every change raises the generation by one, so a CAS that arrives late or twice misses.
//  3. A free word names nobody, so zeroed memory is an empty table.
//  4. Only the slot that an owned word names can have written it, so a slot that finds its own word
//     there knows that its unanswered CAS won.
#pragma once

#include "core/base/units.h"

namespace tenure {

enum class BlockState : uint8_t { kFree, kOffered, kOwned };

#ifdef TENURE_NARROW
inline constexpr unsigned kIncarnationBits = 2;
inline constexpr unsigned kGenerationBits = 3;
#else
inline constexpr unsigned kIncarnationBits = 15;
inline constexpr unsigned kGenerationBits = 32;
#endif

// A word's lower half. From bit 0: state (2), head (10), slot (5), the incarnation's low bits (15).
class Owner {
 public:
  constexpr Owner() = default;  // nobody
  static constexpr Owner from_bits(uint32_t bits) { return Owner(bits); }
  static constexpr Owner holder(Head head, Incarnation incarnation, Slot slot) {
    return Owner(raw(BlockState::kOwned) | raw(head) << 2 | raw(slot) << 12 | low_bits(incarnation) << 17);
  }
  static constexpr Owner offeree(Head head, Incarnation incarnation) {
    return Owner(raw(BlockState::kOffered) | raw(head) << 2 | low_bits(incarnation) << 17);
  }
  static constexpr uint32_t low_bits(Incarnation incarnation) {
    return raw(incarnation) & ((1U << kIncarnationBits) - 1);
  }

  constexpr BlockState state() const { return static_cast<BlockState>(bits_ & 3); }
  constexpr Head head() const { return static_cast<Head>(bits_ >> 2 & (kMaxHeads - 1)); }
  constexpr Slot slot() const { return static_cast<Slot>(bits_ >> 12 & (kMaxSlots - 1)); }
  constexpr uint32_t incarnation_bits() const { return bits_ >> 17; }
  constexpr bool names(Head head, Incarnation incarnation) const {
    return state() != BlockState::kFree && this->head() == head &&
           incarnation_bits() == low_bits(incarnation);
  }
  constexpr uint32_t bits() const { return bits_; }
  constexpr bool operator==(const Owner&) const = default;

 private:
  explicit constexpr Owner(uint32_t bits) : bits_(bits) {}
  uint32_t bits_ = 0;
};

class Word {
 public:
  constexpr Word() = default;
  explicit constexpr Word(uint64_t bits) : bits_(bits) {}
  constexpr Word(Owner owner, uint32_t generation) : bits_(uint64_t{generation} << 32 | owner.bits()) {}

  constexpr Owner owner() const { return Owner::from_bits(static_cast<uint32_t>(bits_)); }
  constexpr uint32_t generation() const { return bits_ >> 32; }
  constexpr bool is_free() const { return owner() == Owner(); }

  // The only words that may follow this one. Passing an owned word to its own slot renews the block.
  constexpr Word passed_to(Owner next) const {
    return {next,
            static_cast<uint32_t>((generation() + uint64_t{1}) & ((uint64_t{1} << kGenerationBits) - 1))};
  }
  constexpr Word freed() const { return passed_to(Owner()); }
  constexpr uint32_t previous_generation() const {
    return (generation() - uint64_t{1}) & ((uint64_t{1} << kGenerationBits) - 1);
  }

  constexpr uint64_t bits() const { return bits_; }
  constexpr bool operator==(const Word&) const = default;

 private:
  uint64_t bits_ = 0;
};

static_assert(sizeof(Word) == 8);

}  // namespace tenure
