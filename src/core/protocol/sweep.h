// One step of a sweep, in one small request, much as a CXL device carries out a forced removal.
//
// It stands for a load of a stale list and the CASes that would free the listed words. Those are the caller's
// own: the guard judges and logs each as if it had been sent.
#pragma once

#include "core/protocol/layout.h"
#include "core/protocol/wire.h"

namespace tenure {

// The reply is the BlockCount that it freed.
struct SweepStep {
  // So a step holds others up no longer than one load of the list and one batch of CASes do.
  static constexpr uint32_t kMostWords = kMaxBatch;

  Stale kind{};
  std::array<uint8_t, 7> zero{};
};

// `list` is what a load of a stale list gave.
inline std::vector<Cas> cases_that_free(const Layout& layout, ByteView list) {
  std::vector<Cas> cases;
  for (size_t index = 0; index < list.size() / sizeof(StaleBlock); ++index) {
    const auto entry = read_as<StaleBlock>(list, index);
    if (entry.word.is_free()) break;
    cases.push_back({layout.table.at(raw(entry.block)), entry.word.bits(), entry.word.freed().bits()});
  }
  return cases;
}

}  // namespace tenure
