#include "control/pool/fair_level.h"

#include <algorithm>
#include <vector>

namespace tenure::control {

std::optional<double> fair_level(BlockCount capacity, std::span<const Appetite> appetites) {
  std::vector<Appetite> rising(appetites.begin(), appetites.end());
  std::ranges::sort(rising, [](Appetite a, Appetite b) { return a.most * b.weight < b.most * a.weight; });
  uint64_t weights = 0;
  for (const Appetite& appetite : rising) weights += appetite.weight;
  for (const Appetite& appetite : rising) {
    if (appetite.most * weights > capacity * appetite.weight) {
      return static_cast<double>(capacity) / static_cast<double>(weights);
    }
    capacity -= appetite.most;
    weights -= appetite.weight;
  }
  return std::nullopt;
}

}  // namespace tenure::control
