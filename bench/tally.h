// A worker's figures. Plain data with one writer, in shared memory, so that they outlive a kill.
#pragma once

#include "bench/histogram.h"

namespace tenure::bench {

// A count for each member of an enumeration that ends with kEnd.
template <typename Name>
struct Counts {
  uint64_t& operator[](Name name) { return values[raw(name)]; }
  uint64_t operator[](Name name) const { return values[raw(name)]; }
  Counts& operator+=(const Counts& other) {
    for (size_t i = 0; i < values.size(); ++i) values[i] += other.values[i];
    return *this;
  }

  std::array<uint64_t, raw(Name::kEnd)> values{};
};

enum class Total : uint8_t {
  kOps,  // answered in the phase, whenever they were due
  kBlocks,
  kUnanswered,
  kApart,
  kRequests,
  kCases,
  kCasesFailed,
  kStreamedBytes,
  kPackets,
  kScatteredGrants,
  kGrantsAtOnce,
  kEvictions,
  kGoodBytes,  // by when they were answered, like the next
  kGoodAccesses,
  kBusy,  // by when they were due, like the next two
  kFailedAccesses,
  kSkippedAccesses,
  kEnd
};

enum class Claims : uint8_t { kAsked, kGranted, kRefused, kRefusedWithRoom, kRefusedAtShare, kEnd };

// What a worker's own reads and writes showed.
enum class Check : uint8_t {
  kStampsRead,
  kStampsChanged,
  kFreshRead,
  kFreshNotZero,
  kLateWritesSent,
  kLateWritesRejected,
  kEnd
};

struct PhaseTally {
  Counts<Total> counts;
  Histogram claim_from_send;
  Histogram release;
  Histogram refusal;
  Histogram written;
  Histogram read;
  Histogram busy;

  PhaseTally& operator+=(const PhaseTally& other) {
    counts += other.counts;
    claim_from_send += other.claim_from_send;
    release += other.release;
    refusal += other.refusal;
    written += other.written;
    read += other.read;
    busy += other.busy;
    return *this;
  }
};

struct KindTally {
  Counts<Claims> counts;
  Histogram claim;
  Histogram written;

  KindTally& operator+=(const KindTally& other) {
    counts += other.counts;
    claim += other.claim;
    written += other.written;
    return *this;
  }
};

}  // namespace tenure::bench
