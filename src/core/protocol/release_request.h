// What lies in a head's request area: managers' requests that it give blocks back, and its workers' answers.
#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/protocol/layout.h"
#include "core/protocol/offer_body.h"

namespace tenure::offers {

enum class Wish : uint8_t { kNone, kTag, kRange, kAmount, kDefragment };

struct Request {
  DeviceTime until{};  // also tells it from the others; a manager takes the place by a CAS of this word
  Incarnation incarnation{};
  Block first{};  // with `count`, for kRange and kDefragment
  uint32_t count = 0;
  Wish wish{};
  uint8_t cleared = 0;       // 1 for kDefragment, if the place is a Clearing
  uint8_t of_a_drain = 0;    // 1 for kRange, if it holds only while the device drains
  uint8_t of_a_release = 0;  // 1 for any other kRange. A command of 0.5.0 sets neither
  // For kAmount: the same in each device's copy. The copies are one request, which goes by kept_in_all(),
  // since a worker may give back blocks of any device.
  uint32_t order = 0;
  Tag tag;
  // For kDefragment: not 0 for a slot that is not asked.
  std::array<uint32_t, kMaxSlots> keep{};
  DeviceTime written{};  // equal to `until` once the rest is stored

  bool concerns(Incarnation live) const { return incarnation == Incarnation{} || incarnation == live; }

  // For an `order`: what a slot's worker may go on holding on all devices together. Nothing, if it is not
  // asked.
  std::optional<BlockCount> kept_in_all(Slot slot, Epoch epoch) const;
  void keep_in_all(Slot slot, Epoch epoch, BlockCount blocks);
};
inline constexpr size_t kRequestsPerHead = (kRequestAreaBytes - kAnswersBytes) / sizeof(Request);
// Every worker polls, so it loads only these until they have all been needed. A request takes the first place
// that is free, and leaves its traces there.
inline constexpr size_t kFewPlaces = 3;

// The pool has no record of most hand-overs that were accepted, so silence does not show that a worker has
// none under a tag. Before it first accepts one, it stores an Answer. It stores another whenever it has
// listed what it holds under each tag that is asked for.
class Answer {
 public:
  Answer() = default;
  Answer(Incarnation incarnation, Epoch epoch, uint64_t asked)
      : bits_(asked << kWorkerBits | 1 << 19 | raw(incarnation) % 128 << 12 | raw(epoch) % 4096) {}

  bool is_by_worker_of(Answer other) const { return (bits_ ^ other.bits_) % (1 << kWorkerBits) == 0; }
  // Whether this is that worker's own answer, but to other requests.
  bool is_older_than(Answer due) const { return *this != due && is_by_worker_of(due); }
  bool operator==(const Answer&) const = default;

 private:
  static constexpr unsigned kWorkerBits = 20;  // a slot's earlier worker may have left its answer
  uint64_t bits_ = 0;
};
Address answer_of(const Layout& layout, Head head, Slot slot);
// What an Answer to those places has as `asked`. It changes with each new request by tag.
uint64_t asked_in(ByteView places);

}  // namespace tenure::offers
