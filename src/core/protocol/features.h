// What two peers may use beyond version 1 of the wire protocol. Each offers its own in the handshake, and a
// link has those that both offered. See docs/formats/wire.md.
#pragma once

#include <cstdint>

namespace tenure {

// The number of a bit, which is never reused.
enum class Feature : uint8_t {
  kPackedFrames = 0,
  kSweep = 1,
  kQuorum = 2,         // the annex has the servers' names
  kWitnesses = 3,      // an agent shows the counts of its workers that have ended
  kManyDevices = 5,    // the party can use a pool of more than 16
  kBookings = 6,       // see booking.h
  kLetters = 8,        // the pool-wide cache
  kFenceWorkers = 9,   // see Fence::workers_only
  kStripes = 10,       // see greeting.h
  kMemberEdits = 11,   // the annex has those
  kDrainReports = 12,  // see drain_report.h
  kGcm = 13,           // records are sealed with AES-256-GCM
  kPadding = 14,       // a frame's header may be followed by padding
  kDirect = 15,        // see core/net/direct.h
};

struct Features {
  uint16_t bits = 0;

  constexpr bool has(Feature feature) const { return (bits >> static_cast<unsigned>(feature) & 1) != 0; }
  constexpr Features with(Feature feature) const {
    return {static_cast<uint16_t>(bits | 1U << static_cast<unsigned>(feature))};
  }
  constexpr Features without(Feature feature) const {
    return {static_cast<uint16_t>(bits & ~Features().with(feature).bits)};
  }
  constexpr Features shared_with(Features other) const { return {static_cast<uint16_t>(bits & other.bits)}; }
  bool operator==(const Features&) const = default;
};

// What this build offers.
inline constexpr Features kOwnFeatures = Features()
                                             .with(Feature::kPackedFrames)
                                             .with(Feature::kStripes)
                                             .with(Feature::kMemberEdits)
                                             .with(Feature::kDrainReports)
                                             .with(Feature::kGcm)
                                             .with(Feature::kPadding)
                                             .with(Feature::kDirect)
                                             .with(Feature::kSweep)
                                             .with(Feature::kBookings)
                                             .with(Feature::kFenceWorkers)
                                             .with(Feature::kQuorum)
                                             .with(Feature::kManyDevices)
                                             .with(Feature::kWitnesses)
                                             .with(Feature::kLetters);

}  // namespace tenure
