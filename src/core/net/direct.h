// Loads and stores whose bytes the device copies straight to or from a worker's memory. Only the request and
// the reply pass through the ring. See docs/formats/wire.md and journal/one-copy.md.
#pragma once

#include <sched.h>

#include <atomic>

#include "core/protocol/wire.h"

namespace tenure::net {

inline constexpr uint8_t kDirect = 2;  // a RequestHeader's `packed`
inline constexpr size_t kMostSpots = 512;

// The payload is this, and then the spots that hold the range's bytes, end to end.
struct DirectRequest {
  Range range;
  uint64_t leash = 0;  // an index into Board::revoked
};

struct Spot {
  uint64_t offset = 0;  // in the window
  uint32_t length = 0;
  uint32_t window = 0;
};

inline constexpr size_t kMostDirectBytes = sizeof(DirectRequest) + kMostSpots * sizeof(Spot);

// In the first page of a ring. The worker may write anything there at any time.
struct Board {
  // The core on which one of the device's threads copies, plus one, or else 0.
  struct alignas(64) Seat {
    std::atomic<uint32_t> core;
  };
  enum class Answer : uint64_t { kNone, kMapped, kRefused };
  // A part of a file. On the ring's socket, a byte of kOffer plus its number comes with the file. The device
  // answers once. After that, a byte of kWithdrawal plus its number frees it for another offer.
  static constexpr uint8_t kOffer = 64;
  static constexpr uint8_t kWithdrawal = 128;
  // Comes before any offer, with a pipe that ends with the worker. A forked child keeps the socket open.
  static constexpr uint8_t kLifeline = 192;
  struct Window {
    std::atomic<uint64_t> offset;
    std::atomic<uint64_t> size;
    std::atomic<Answer> answer;
  };

  std::array<Seat, 4> seats;
  std::array<std::atomic<uint8_t>, 256> revoked;
  cpu_set_t reach;  // the cores on which the worker can run
  std::array<Window, 64> windows;
};

}  // namespace tenure::net
