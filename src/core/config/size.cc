#include "core/config/size.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <optional>
#include <stdexcept>
#include <utility>

#include "core/base/text.h"

namespace tenure::cluster {
namespace {

constexpr std::array<std::string_view, 7> kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
constexpr size_t kMaxDigits = 20;  // with a unit of 2^60, still within 128 bits

std::optional<unsigned> shift_of(std::string_view typed) {
  const std::string unit = lower_case(typed);
  if (unit.empty() || unit == "b" || unit == "byte" || unit == "bytes") return 0;
  const size_t power = std::string_view("kmgtpe").find(unit[0]);
  const std::string rest = unit.substr(1);
  if (power == std::string::npos || !(rest.empty() || rest == "b" || rest == "i" || rest == "ib")) return {};
  return 10 * (power + 1);
}

std::string format_rounded(uint64_t bytes, bool down) {
  size_t power = 0;
  while (power + 1 < kUnits.size() && bytes >> (10 * (power + 1)) != 0) ++power;
  const double hundredths =
      static_cast<double>(bytes) / static_cast<double>(uint64_t{1} << (10 * power)) * 100;
  return fmt::format("{:g} {}", (down ? std::floor(hundredths) : std::round(hundredths)) / 100,
                     kUnits[power]);
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  const auto refuse = [text](std::string_view why) {
    return std::invalid_argument(fmt::format("\"{}\" is not a size: {}", text, why));
  };
  const std::string_view whole = trimmed(text);
  const std::string_view number = whole.substr(0, whole.find_first_not_of("0123456789._"));
  const std::string_view unit = trimmed(whole.substr(number.size()));

  __uint128_t digits = 0;
  __uint128_t divisor = 1;
  size_t count = 0;
  bool fraction = false;
  for (const char c : number) {
    if (c == '.' && std::exchange(fraction, true)) throw refuse("it has two decimal points");
    if (c == '.' || c == '_') continue;
    if (++count > kMaxDigits) throw refuse("it has too many digits");
    digits = digits * 10 + (c - '0');
    if (fraction) divisor *= 10;
  }
  if (unit.starts_with(',')) throw refuse("write it without a comma, as in 1024GiB or 1.5TiB");
  if (!std::ranges::all_of(whole, absl::ascii_isascii))
    throw refuse("it has a character that is not ASCII, such as a no-break space; type it again");
  const std::optional<unsigned> shift = shift_of(unit);
  if (count == 0 || !shift) throw refuse("write a number and a unit (B, KiB, MiB, GiB, TiB), as in 8TiB");

  const __uint128_t bytes = digits << *shift;
  if (bytes / divisor > std::numeric_limits<uint64_t>::max()) throw refuse("it is too large");
  if (*shift == 0 && bytes % divisor != 0) throw refuse("a fraction needs a unit, as in 1.5TiB");
  return static_cast<uint64_t>(bytes / divisor);
}

std::string format_size(uint64_t bytes) { return format_rounded(bytes, false); }

std::string format_part(BlockCount part, BlockCount whole) {
  return format_rounded(part * kBlockBytes, part < whole);
}

BlockCount whole_blocks(uint64_t bytes) {
  const BlockCount blocks = bytes / kBlockBytes;
  if (blocks > kMaxPoolBlocks) {
    throw std::invalid_argument(fmt::format("{} MiB is more than the {} that a pool can hold", bytes >> 20,
                                            format_blocks(kMaxPoolBlocks)));
  }
  if (blocks == 0) {
    throw std::invalid_argument(fmt::format("{} is less than one 2 MiB block", format_size(bytes)));
  }
  if (bytes % kBlockBytes != 0) {
    throw std::invalid_argument(
        fmt::format("{} bytes is not a whole number of 2 MiB blocks; the nearest sizes are {}MiB and {}MiB",
                    bytes, blocks * 2, blocks * 2 + 2));
  }
  return blocks;
}

}  // namespace tenure::cluster
