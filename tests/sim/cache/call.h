// A call on the cache, as the simulator orders it and as a user answers.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace tenure::sim {

// kPry looks for other hosts' private bytes in the blocks of its own host's cache. kClaim waits for as
// many blocks as its item's size, and keeps them.
enum class Verb : uint8_t { kSet, kGet, kExists, kDelete, kClear, kStats, kPry, kClaim };
enum class Answer : uint8_t { kNone, kFalse, kTrue };

// The first is private, and the rest are shared.
inline constexpr unsigned kSpaces = 3;
constexpr bool is_shared(unsigned space) { return space != 0; }

// Every set has a number of its own, which decides its value's bytes.
enum class SetId : uint64_t {};
inline constexpr SetId kGarbled{};  // no set had those bytes

struct Item {
  uint32_t key = 0;
  uint32_t size = 0;  // of a set's value
  SetId value{};      // that is set, or was got
  Answer answer{};
};

struct Call {
  std::span<Item> items() { return std::span(room).first(count); }
  std::span<const Item> items() const { return std::span(room).first(count); }

  Verb verb{};
  unsigned space = 0;
  unsigned head = 0;
  unsigned caller = 0;  // among its process's
  unsigned count = 1;   // a clear has one item too, for its answer
  uint64_t evictions = 0;
  uint64_t values = 0;
  std::array<Item, 8> room{};
};

}  // namespace tenure::sim
