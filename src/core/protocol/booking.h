// What a worker tells a device of its long reads and writes, and the answer. Only the device sees every
// worker's line, so only it can refuse what they ask for together.
#pragma once

#include <array>

#include "core/base/units.h"

namespace tenure {

struct Booking {
  enum class Kind : uint8_t {
    kTell,  // of an access that goes whatever the answer
    kAsk,   // for one that waits for the answer
    kMiss,  // one has run out of time while data moved
  };
  static constexpr Duration kLongestTimeout = std::chrono::hours(24);

  uint64_t bytes;    // all that the worker's line has yet to send, with a new access and without a missed one
  Duration timeout;  // that access's
  Kind kind;
  std::array<uint8_t, 7> zero;
};

enum class Crowding : uint8_t {
  kNone,
  kSome,  // it is booked, but the next access should ask
  kBusy,  // it is not booked
};

}  // namespace tenure
