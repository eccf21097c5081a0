#pragma once

#include <cstdint>

namespace tenure {

// Lets any worker of the same host reach one block of a claim, for exactly as long as that claim holds it.
struct Permit {
  uint64_t block = 0;
  uint64_t word = 0;
  uint64_t era = 0;
  bool operator==(const Permit&) const = default;
};

// Some bytes of a permit's block.
struct PermitRun {
  Permit permit;
  uint64_t offset = 0;
  uint64_t length = 0;
};

}  // namespace tenure
