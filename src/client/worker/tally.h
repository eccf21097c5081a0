// A worker's running totals, for its metrics.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <string>

#include "core/base/units.h"
#include "tenure/error.h"

namespace tenure::worker {

struct WorkerTally {
  // Bucket i counts the claims that took less than bound(i), and no less than the bound before it.
  static constexpr Duration bound(size_t bucket) { return 1us * (uint64_t{1} << bucket); }

  void granted(Duration took) {
    ++claims;
    claim_time += took;
    ++claim_times[std::min<size_t>(std::bit_width(static_cast<uint64_t>(took / 1us)),
                                   claim_times.size() - 1)];
  }
  void taken(uint64_t takes) {
    claims += takes;
    claim_times[0] += takes;
  }
  void failed(const Error& error) {
    if (error.failure() < Failure::kFenced) ++refusals[Refused(error).reason()];
  }

  uint64_t claims = 0;
  uint64_t releases = 0;
  std::map<std::string, uint64_t> refusals;  // by reason
  Duration claim_time{};
  std::array<uint64_t, 24> claim_times{};
};

}  // namespace tenure::worker
