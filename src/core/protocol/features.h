// What two peers may use beyond version 1 of the wire protocol. Each offers its own in the handshake, and a
// link has those that both offered. See docs/formats/wire.md.
#pragma once

#include <cstdint>

namespace tenure {

// The number of a bit, which is never reused.
enum class Feature : uint8_t {
  kWide = 4,               // the handshake carries the bits from 16 on
  kGcm = 13,               // records are sealed with AES-256-GCM
  kAskedClears = 16,       // a clear asks every keeper, and a host that leaves gives its blocks
  kCommandedMembers = 17,  // the annex has the shared cache's members as settings
  kEvictionCounts = 18,    // the annex has each head's counts of evicted values
  kAgeReports = 19,        // the annex has the ages of the shared cache's members
  kReplyNews = 20,         // a reply has its time in the device's queue, and a version of the head's records
  kSmallAccesses = 21,     // a worker's loads of data are answered unpacked on any link
  kClearings = 22,         // the device obeys 15 more clearings
  kNamespaceRules = 23,    // the annex has the shared namespaces' rules, and the keepers' stakes
  kShownRoll = 24,  // commands may load the roll of keepers, and only members may store ages and stakes
};

struct Features {
  uint64_t bits = 0;

  constexpr bool has(Feature feature) const { return (bits >> static_cast<unsigned>(feature) & 1) != 0; }
  constexpr Features with(Feature feature) const {
    return {bits | uint64_t{1} << static_cast<unsigned>(feature)};
  }
  constexpr Features without(Feature feature) const { return {bits & ~Features().with(feature).bits}; }
  constexpr Features shared_with(Features other) const { return {bits & other.bits}; }
  constexpr bool covers(Features other) const { return shared_with(other).bits == other.bits; }
  bool operator==(const Features&) const = default;
};

// What 0.5.1 offers on any processor: bits 0 to 3, 5, 6, 8 to 12, 14 and 15. The handshake refuses a peer
// that lacks one, so no other code asks for them.
inline constexpr Features kRequiredFeatures{0b1101'1111'0110'1111};

// What this build offers.
inline constexpr Features kOwnFeatures = kRequiredFeatures.with(Feature::kWide)
                                             .with(Feature::kGcm)
                                             .with(Feature::kAskedClears)
                                             .with(Feature::kCommandedMembers)
                                             .with(Feature::kEvictionCounts)
                                             .with(Feature::kAgeReports)
                                             .with(Feature::kReplyNews)
                                             .with(Feature::kSmallAccesses)
                                             .with(Feature::kClearings)
                                             .with(Feature::kNamespaceRules)
                                             .with(Feature::kShownRoll);

}  // namespace tenure
