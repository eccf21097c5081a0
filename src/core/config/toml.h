// A strict reader of TOML files. Every complaint is a std::invalid_argument that begins "FILE:LINE: ".
//
//   const Toml file = Toml::load(path).only({"seed", "phase"});
//   seed = file["seed"].integer(0, 1000, /*fallback=*/1);
//   for (const Toml& phase : file["phase"].items()) name = phase.only({"name"})["name"].text();
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tenure::cluster {

// A value in a file, or the absence of one. Reading an absent value gives the fallback, or else throws.
class Toml {
 public:
  using Words = std::vector<std::string_view>;

  static Toml load(const std::filesystem::path& file);
  static Toml parse(std::string_view text, const std::string& file_name);

  explicit operator bool() const { return node_ != nullptr; }
  bool is_text() const;
  bool is_array() const;

  // Tables. An absent one is empty.
  Toml only(const Words& keys) const;  // refuses any other key, with a suggestion; returns this table
  // Refuses a `version` other than this one, if there is any. Call it before only(): keys may differ.
  Toml of_version(int version) const;
  Toml operator[](std::string_view key) const;
  std::vector<std::string> keys() const;

  // Arrays, of tables or of values. An absent one is empty.
  std::vector<Toml> items() const;

  bool boolean(std::optional<bool> fallback = {}) const;
  int64_t integer(int64_t min, int64_t max, std::optional<int64_t> fallback = {}) const;
  double number(double min, double max, std::optional<double> fallback = {}) const;
  std::string text(std::optional<std::string> fallback = {}) const;
  uint64_t size(std::optional<uint64_t> fallback = {}) const;  // "8TiB", or a number of bytes
  // One of `choices`, as spelt there, however it is capitalized in the file.
  std::string choice(const Words& choices, std::optional<std::string> fallback = {}) const;

  // Of the value, or if that is absent of its table. The first is 1.
  unsigned line() const { return line_; }
  // Throws "FILE:LINE: KEY: `why`".
  [[noreturn]] void fail(std::string_view why) const;

  // Returns what `read` does, and gives its std::invalid_argument this value's place.
  template <typename Read>
  auto blame(Read read) const {
    try {
      return read();
    } catch (const std::invalid_argument& error) {
      fail(error.what());
    }
  }

 private:
  struct Document;
  Toml(std::shared_ptr<const Document> document, const void* node, std::string key, unsigned line);
  template <typename T>
  T read(std::string_view expected, std::optional<T> fallback) const;
  [[noreturn]] void mismatch(std::string_view expected) const;

  std::shared_ptr<const Document> document_;
  const void* node_;  // a toml::node, whose header is too slow to compile to show here
  std::string key_;
  unsigned line_;
};

// `text` as a TOML string, quotes included.
std::string toml_string(std::string_view text);

// "did you mean ...?" if one of `known` is close to `typed`; otherwise a list of them.
std::string suggest(std::string_view typed, const Toml::Words& known);

}  // namespace tenure::cluster
