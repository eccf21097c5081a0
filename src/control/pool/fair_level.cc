#include "control/pool/fair_level.h"

#include <algorithm>

namespace tenure::control {

std::optional<double> fair_level(BlockCount capacity, std::span<const Appetite> appetites) {
  const auto fits = [&](double level) {
    BlockCount sum = 0;
    for (size_t index = 0; const Appetite& party : appetites) {
      sum += std::max(party.firm, std::min(party.most, share_at(level, party.weight, index++)));
    }
    return sum <= capacity;
  };
  double low = 0;
  auto high = static_cast<double>(capacity + 1);
  if (fits(high)) return std::nullopt;
  for (int halvings = 0; halvings < 50; ++halvings) {
    const double level = (low + high) / 2;
    (fits(level) ? low : high) = level;
  }
  return low;
}

}  // namespace tenure::control
