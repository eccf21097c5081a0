// What several commands need to read their options and print their results.
#pragma once

#include <CLI/App.hpp>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "tools/cli/command.h"

namespace tenure::cli {

// An option whose text goes through `parse`, which may throw.
template <typename T, typename Parse>
CLI::Option* add_parsed(CLI::App& app, const std::string& name, T& value, Parse parse,
                        const std::string& help) {
  return app.add_option_function<std::string>(
      name, [&value, parse](const std::string& text) { value = parse(text); }, help);
}

// One that is empty differs from one that is left out, where CLI11 would make no difference.
inline CLI::Option* add_text(CLI::App& app, const std::string& name, std::optional<std::string>& text,
                             const std::string& help) {
  return add_parsed(app, name, text, std::identity(), help);
}

// In decimal, where CLI11 would take 010 for eight.
CLI::Option* add_count(CLI::App& app, const std::string& name, std::optional<unsigned>& count,
                       const std::string& help);

// In any case. The first of `choices` is shown as the default.
CLI::Option* add_choice(CLI::App& app, const std::string& name, std::optional<std::string>& choice,
                        const std::vector<std::string_view>& choices, const std::string& help);

// One line of JSON. Bytes that are not UTF-8, as in some paths, become U+FFFD.
std::string to_line(const nlohmann::json& value);

// A value without its quotes, but with JSON's escapes, so that a name cannot drive the terminal. Null is "-".
std::string printable(const nlohmann::json& value);

// Throws. `sign` is what the pool has that the admin folder lacks.
[[noreturn]] void refuse_old_folder(const std::filesystem::path& dir, std::string_view sign);

// Prints a result: one or the other, as --json says.
void report(const Common& common, const nlohmann::json& json, std::string_view text);

}  // namespace tenure::cli
