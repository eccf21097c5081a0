#include "tools/cli/options.h"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "client/agent_link/messages.h"
#include "core/base/text.h"
#include "core/config/toml.h"
#include "device/log/text.h"

namespace tenure::cli {

CLI::Option* add_count(CLI::App& app, const std::string& name, std::optional<unsigned>& count,
                       const std::string& help) {
  const auto read = [&count, name](const std::string& typed) {
    const std::string text(trimmed(typed));
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count.emplace());
    if (error == std::errc::result_out_of_range) throw CLI::ValidationError(name, text + " is too large");
    if (error != std::errc{} || end != text.data() + text.size()) {
      throw CLI::ValidationError(name, fmt::format("\"{}\" is not a whole number from 0 up", typed));
    }
  };
  return app.add_option_function<std::string>(name, read, help)->type_name("N");
}

CLI::Option* add_choice(CLI::App& app, const std::string& name, std::optional<std::string>& choice,
                        const std::vector<std::string_view>& choices, const std::string& help) {
  const auto read = [&choice, name, choices](const std::string& typed) {
    choice = lower_case(trimmed(typed));
    if (std::find(choices.begin(), choices.end(), *choice) != choices.end()) return;
    throw CLI::ValidationError(
        name, fmt::format("unknown value \"{}\"; {}", typed, cluster::suggest(typed, choices)));
  };
  return app.add_option_function<std::string>(name, read, fmt::format("{} (default: {})", help, choices[0]))
      ->type_name(fmt::format("{}", fmt::join(choices, "|")));
}

void refuse_old_folder(const std::filesystem::path& dir, std::string_view sign) {
  throw std::runtime_error(
      fmt::format("{}, so the files in {} are out of date; bring them up to date from the machines' own",
                  sign, dir.string()));
}

void report(const Common& common, const nlohmann::json& json, std::string_view text) {
  fmt::print("{}", common.json ? to_line(json) : fmt::format("{}\n", text));
  std::fflush(stdout);
}

std::string printable(const nlohmann::json& value) {
  if (value.is_null()) return "-";
  const std::string text = log::escape_controls(agent::dump(value));
  return value.is_string() ? text.substr(1, text.size() - 2) : text;
}

std::string to_line(const nlohmann::json& value) { return log::escape_controls(agent::dump(value)) + "\n"; }

}  // namespace tenure::cli
