#include "core/config/toml.h"

#include <fmt/format.h>
#include <strings.h>
#include <toml++/toml.h>

#include <algorithm>
#include <numeric>
#include <sstream>

#include "core/base/system.h"
#include "core/base/text.h"
#include "core/config/size.h"

namespace tenure::cluster {
namespace {

constexpr uint64_t kMaxFileBytes = 4 << 20;

const toml::node& as_node(const void* node) { return *static_cast<const toml::node*>(node); }

// How many edits turn one word into the other, ignoring case.
size_t distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t j = 0; j < b.size(); ++j) {
      const size_t swapped = diagonal + (strncasecmp(&letter, &b[j], 1) == 0 ? 0 : 1);
      diagonal = std::exchange(row[j + 1], std::min({swapped, row[j] + 1, row[j + 1] + 1}));
    }
  }
  return row.back();
}

// toml++ says what its parser saw. This adds what the user's mistake probably was.
std::string_view advice(std::string_view text, unsigned line_number) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) return " (save the file as UTF-8)";
  std::istringstream lines{std::string(text)};
  std::string line;
  for (unsigned i = 0; i < line_number; ++i) std::getline(lines, line);
  const auto has = [&line](std::string_view part) { return line.find(part) != std::string::npos; };
  if (has("\r") && text.find('\n') == std::string_view::npos)
    return " (end lines with LF or CRLF, not CR alone)";
  if (has("```")) return " (remove the Markdown fence)";
  if (has("“") || has("”") || has("‘")) return " (use straight quotes)";
  if (has("\u00A0")) return " (the line has a no-break space)";
  const std::string value = line.substr(0, line.find('#')).erase(0, line.find('=') + 1);
  for (const char* word : {"true", "false", "yes", "no", "on", "off", "y", "n"}) {
    if (lower_case(trimmed(value)) == word) return " (write true or false, in lower case; text needs quotes)";
  }
  if (has("=") && !has("\"") && !has("'")) return " (text and sizes need quotes, as in size = \"8TiB\")";
  return "";
}

}  // namespace

struct Toml::Document {
  std::string file_name;
  toml::table root;
};

Toml::Toml(std::shared_ptr<const Document> document, const void* node, std::string key, unsigned line)
    : document_(std::move(document)),
      node_(node),
      key_(std::move(key)),
      line_(std::max(1U, node != nullptr ? as_node(node).source().begin.line : line)) {}

Toml Toml::load(const std::filesystem::path& file) {
  if (is_regular_file(file) && file_size(file) > kMaxFileBytes) {
    throw std::invalid_argument(
        fmt::format("{}: larger than the limit of {}", file.string(), format_size(kMaxFileBytes)));
  }
  return parse(read_file(file), file.string());
}

Toml Toml::parse(std::string_view text, const std::string& file_name) {
  try {
    const auto document = std::make_shared<const Document>(Document{file_name, toml::parse(text)});
    return {document, static_cast<const toml::node*>(&document->root), "", 1};
  } catch (const toml::parse_error& error) {
    const unsigned line = error.source().begin.line;
    throw std::invalid_argument(
        fmt::format("{}:{}: {}{}", file_name, line, error.description(), advice(text, line)));
  }
}

bool Toml::is_text() const { return *this && as_node(node_).is_string(); }
bool Toml::is_array() const { return *this && as_node(node_).is_array(); }

void Toml::fail(std::string_view why) const {
  throw std::invalid_argument(
      fmt::format("{}:{}: {}{}{}", document_->file_name, line_, key_, key_.empty() ? "" : ": ", why));
}

void Toml::mismatch(std::string_view expected) const {
  if (!*this) fail(fmt::format("missing; expected {}", expected));
  std::ostringstream found;
  found << as_node(node_).type();
  fail(fmt::format("expected {}, found {}", expected, found.str()));
}

std::vector<std::string> Toml::keys() const {
  if (!*this) return {};
  const toml::table* table = as_node(node_).as_table();
  if (table == nullptr) mismatch(fmt::format("a table, written [{}]", key_));
  std::vector<std::string> keys;
  for (const auto& entry : *table) keys.emplace_back(entry.first.str());
  return keys;
}

Toml Toml::of_version(int version) const {
  const Toml found = (*this)["version"];
  if (found.integer(1, INT32_MAX, version) != version) {
    found.fail(fmt::format("this tenure reads version {} only; upgrade it", version));
  }
  return *this;
}

Toml Toml::only(const Words& keys) const {
  for (const std::string& key : this->keys()) {
    if (std::find(keys.begin(), keys.end(), key) == keys.end()) {
      (*this)[key].fail("unknown key; " + suggest(key, keys));
    }
  }
  return *this;
}

Toml Toml::operator[](std::string_view key) const {
  const toml::table* table = *this ? as_node(node_).as_table() : nullptr;
  if (*this && table == nullptr) mismatch(fmt::format("a table, written [{}]", key_));
  const toml::node* child = table != nullptr ? table->get(key) : nullptr;
  return {document_, child, fmt::format("{}{}{}", key_, key_.empty() ? "" : ".", key), line_};
}

std::vector<Toml> Toml::items() const {
  if (!*this) return {};
  if (as_node(node_).is_table()) fail(fmt::format("write [[{0}]], not [{0}]", key_));
  if (!is_array()) mismatch("an array");
  std::vector<Toml> items;
  for (const toml::node& item : *as_node(node_).as_array()) items.push_back({document_, &item, key_, line_});
  return items;
}

template <typename T>
T Toml::read(std::string_view expected, std::optional<T> fallback) const {
  std::optional<T> value = *this ? as_node(node_).value_exact<T>() : std::move(fallback);
  if (!value) mismatch(expected);
  return *value;
}

bool Toml::boolean(std::optional<bool> fallback) const { return read("true or false", fallback); }

std::string Toml::text(std::optional<std::string> fallback) const {
  std::string text = read("text in quotes", std::move(fallback));
  if (text.find('\0') != std::string::npos) fail("contains a NUL character");
  return text;
}

int64_t Toml::integer(int64_t min, int64_t max, std::optional<int64_t> fallback) const {
  const int64_t value = read("a whole number", fallback);
  if (*this && (value < min || value > max)) fail(fmt::format("{} is not from {} to {}", value, min, max));
  return value;
}

double Toml::number(double min, double max, std::optional<double> fallback) const {
  const bool whole = *this && as_node(node_).is_integer();
  const double value = whole ? static_cast<double>(read<int64_t>("", {})) : read("a number", fallback);
  const bool within = value >= min && value <= max;  // false for NaN
  if (*this && !within) fail(fmt::format("{} is not from {} to {}", value, min, max));
  return value;
}

uint64_t Toml::size(std::optional<uint64_t> fallback) const {
  if (!*this && fallback) return *fallback;
  if (*this && as_node(node_).is_integer()) return integer(0, std::numeric_limits<int64_t>::max());
  const auto typed = read<std::string>("a size such as \"8TiB\"", {});
  return blame([&typed] { return parse_size(typed); });
}

std::string Toml::choice(const Words& choices, std::optional<std::string> fallback) const {
  if (!*this && fallback) return *fallback;
  const auto typed = read<std::string>(fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")), {});
  for (const std::string_view choice : choices) {
    if (distance(typed, choice) == 0) return std::string(choice);
  }
  fail(fmt::format("unknown value {}; {}", toml_string(typed), suggest(typed, choices)));
}

std::string toml_string(std::string_view text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return quoted.str();
}

std::string suggest(std::string_view typed, const Toml::Words& known) {
  const auto nearest = std::min_element(known.begin(), known.end(), [typed](auto a, auto b) {
    return distance(typed, a) < distance(typed, b);
  });
  if (nearest != known.end() && distance(typed, *nearest) <= std::max<size_t>(2, nearest->size() / 3)) {
    return fmt::format("did you mean \"{}\"?", *nearest);
  }
  return fmt::format("expected one of: {}", fmt::join(known, ", "));
}

}  // namespace tenure::cluster
