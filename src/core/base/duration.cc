#include "core/base/duration.h"

#include <array>

#include "core/base/text.h"
#include "core/base/units.h"

namespace tenure {
namespace {

struct Unit {
  Duration length;
  std::string_view names;
};
constexpr auto kUnits = std::to_array<Unit>({{1ms, " ms "},
                                             {1s, " s sec secs second seconds "},
                                             {1min, " m min mins minute minutes "},
                                             {1h, " h hr hrs hour hours "},
                                             {24h, " d day days "},
                                             {168h, " w week weeks "}});
constexpr std::string_view kDigits = "0123456789.";

}  // namespace

std::optional<std::chrono::duration<double>> parse_duration(std::string_view text) {
  const std::string typed = lower_case(trimmed(text));
  std::string_view rest = typed;
  std::chrono::duration<double> sum{};
  do {
    double count = 0;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), count);
    if (error != std::errc() || rest.find_first_of(kDigits) != 0) return std::nullopt;
    rest.remove_prefix(end - rest.begin());
    const std::string_view word = rest.substr(0, rest.find_first_of(kDigits));
    const std::string name = ' ' + std::string(trimmed(word)) + ' ';
    const auto* unit = std::ranges::find_if(
        kUnits, [&name](const Unit& each) { return each.names.find(name) != std::string_view::npos; });
    if (unit == kUnits.end() || name.find(' ', 1) + 1 != name.size()) return std::nullopt;
    sum += count * unit->length;
    rest.remove_prefix(word.size());
  } while (!rest.empty());
  return sum;
}

}  // namespace tenure
