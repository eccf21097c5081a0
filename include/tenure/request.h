#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tenure/extent.h"

namespace tenure {

inline constexpr uint64_t kMostClaimsAtOnce = 65'536;  // in one claim_many

struct ClaimRequest {
  uint64_t blocks = 1;      // 1 to 65,536
  bool contiguous = false;  // one run of adjacent blocks
  bool wait = false;        // for room, until the timeout, instead of being refused
};

// An operator, a manager or a share wants blocks back. A worker that ignores it loses nothing.
struct ReleaseRequest {
  uint64_t amount = 0;           // how many blocks of this worker's
  std::vector<uint64_t> blocks;  // which; empty if any will do
  std::vector<uint64_t> claims;  // the Claim::id() of each claim that has some of `blocks`
  std::string tag;               // if it asks for an extent by its tag
  bool to_defragment = false;    // only the place is wanted: the worker may claim as many again
  bool shortage = false;         // the worker holds more than its share, and is asked again while it does
  bool drain = false;  // all that it holds on a device is wanted or, with `shortage`, all that its host holds
  BlockRange within;   // unless it is empty, any blocks in it will do in place of `blocks`: give the coldest
};

}  // namespace tenure
