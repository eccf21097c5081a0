#include "core/config/keys.h"

#include <fmt/format.h>
#include <sodium.h>

#include <sstream>

#include "core/base/system.h"

namespace tenure::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFormat = "tenure-key-1";

}  // namespace

void write_key(const Path& file, const HeadKey& key) {
  if (create_directories(file.parent_path())) permissions(file.parent_path(), fs::perms::owner_all);
  replace_file(file, fmt::format("{} {} {:02x}\n", kFormat, key.generation, fmt::join(key.key, "")));
}

HeadKey read_key(const Path& file, std::string_view whose) {
  const auto refuse = [&file](std::string_view why) {
    return std::runtime_error(fmt::format("{} {}", file.string(), why));
  };
  if (!exists(file)) throw refuse(fmt::format("is missing: this needs {}", whose));
  if ((status(file).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw refuse("is open to every user of this machine: run chmod 600 on it");
  }
  std::string text = read_file(file);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::istringstream words(text);
  std::string format;
  std::string hex;
  std::string more;
  HeadKey key;
  words >> format >> key.generation >> hex >> more;
  if (format != kFormat || hex.size() != 2 * key.key.size() || !more.empty() ||
      sodium_hex2bin(key.key.data(), key.key.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr) !=
          0) {
    throw refuse(fmt::format("is not a key in the format {}: copy the file again", kFormat));
  }
  return key;
}

Path head_key_file(const Path& keys, Head head) { return keys / fmt::format("head-{}.key", raw(head)); }

Key Config::root_key() const {
  return read_key(keys / kRootFile, "the root key, which devices and the admin folder have").key;
}

std::optional<Key> Config::next_root_key() const {
  if (!exists(keys / kNextRootFile)) return std::nullopt;
  return read_key(keys / kNextRootFile, "the next root key").key;
}

Key Config::managers_key() const {
  if (!exists(keys / kManagersFile) && exists(keys / kRootFile)) return tenure::managers_key(root_key());
  return read_key(keys / kManagersFile, "the managers' key, which managers and the admin folder have").key;
}

HeadKey Config::head_key(Head head) const {
  return read_key(head_key_file(keys, head), "that head's key, which is in its host's folder");
}

void write_root_key(const Path& keys, const Key& root) { write_key(keys / kRootFile, {.key = root}); }

void write_managers_key(const Path& keys, const Key& root) {
  write_key(keys / kManagersFile, {.key = managers_key(root)});
}

void write_head_key(const Path& keys, const Key& root, Head head, uint32_t generation) {
  write_key(head_key_file(keys, head), {generation, head_key(root, head, generation)});
}

Key write_new_keys(const Config& config) {
  if (exists(config.dir / kConfigFile)) {
    throw std::invalid_argument(
        fmt::format("{} has a cluster already: use an empty folder", config.dir.string()));
  }
  if (exists(config.keys / kRootFile)) {
    throw std::invalid_argument(
        fmt::format("{} holds the keys of an earlier cluster: restore its {}, or use an empty folder",
                    config.keys.string(), kConfigFile));
  }
  const Key root = random_key();
  write_root_key(config.keys, root);
  write_managers_key(config.keys, root);
  for (const HostConfig& host : config.hosts) write_head_key(config.keys, root, host.head, 0);
  return root;
}

}  // namespace tenure::cluster
