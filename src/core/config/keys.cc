#include "core/config/keys.h"

#include <fmt/format.h>
#include <sodium.h>
#include <unistd.h>

#include <sstream>

#include "core/base/bytes.h"
#include "core/base/system.h"
#include "core/config/folder_files.h"

namespace tenure::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFormat = "tenure-key-1";

}  // namespace

void write_key(const Path& file, const HeadKey& key) {
  if (create_directories(file.parent_path())) permissions(file.parent_path(), fs::perms::owner_all);
  write_in_folder(file, fmt::format("{} {} {:02x}\n", kFormat, key.generation, fmt::join(key.key, "")),
                  fs::perms::owner_read | fs::perms::owner_write);
}

HeadKey read_key(const Path& file, std::string_view whose) {
  const auto refuse = [&file](std::string_view why) {
    return std::runtime_error(fmt::format("{} {}", file.string(), why));
  };
  if (!exists(file)) throw refuse(fmt::format("is missing: this needs {}", whose));
  if ((status(file).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw refuse("is open to every user of this machine: run chmod 600 on it");
  }
  if (eaccess(file.c_str(), R_OK) != 0) {
    throw refuse("cannot be read by this user: give it with chown to the user that runs Tenure");
  }
  std::string text = read_file(file);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  std::istringstream words(text);
  words.imbue(std::locale::classic());  // the program's own may group digits with a space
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

uint64_t fingerprint(std::string_view text) {
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash;
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), nullptr, 0);
  return read_as<uint64_t>(bytes_of(hash));
}

uint64_t fingerprint(const Key& key) { return fingerprint(text_of(bytes_of(key))); }

Path head_key_file(const Path& keys, Head head) { return keys / fmt::format("head-{}.key", raw(head)); }

Key Config::root_key() const {
  return read_key(keys / kRootFile, "the root key, which devices and the admin folder have").key;
}

std::optional<Key> Config::next_root_key() const {
  if (!exists(keys / kNextRootFile)) return std::nullopt;
  return read_key(keys / kNextRootFile, "the next root key").key;
}

ManagersKey Config::managers_key() const {
  if (!exists(keys / kManagersFile) && exists(keys / kRootFile)) {
    const std::optional<Key> next = next_root_key();
    const Key key = tenure::managers_key(root_key());
    return next ? ManagersKey(tenure::managers_key(*next), key) : key;
  }
  return read_key(keys / kManagersFile, "the managers' key, which managers and the admin folder have").key;
}

uint32_t Config::pool_name() const {
  if (!exists(keys / kManagersFile)) return 0;
  const HeadKey stored = read_key(keys / kManagersFile, "the managers' key");
  if (stored.generation != 0) return stored.generation;
  return static_cast<uint32_t>(fingerprint(stored.key)) | 1;
}

uint64_t Config::digest() const {
  std::string facts = fmt::format("{} managers", managers.size());
  for (const DeviceConfig& device : devices) facts += fmt::format(", {} {}", device.blocks, device.removed);
  for (const HostConfig& host : hosts) {
    if (host.weight != 1) facts += fmt::format(", {} weighs {}", raw(host.head), host.weight);
  }
  return fingerprint(facts) | 1;
}

HeadKey Config::head_key(Head head) const {
  return read_key(head_key_file(keys, head), "that head's key, which is in its host's folder");
}

std::optional<uint32_t> Config::key_generation(Head head) const {
  return exists(head_key_file(keys, head)) ? std::optional(head_key(head).generation) : std::nullopt;
}

void write_root_key(const Path& keys, const Key& root) { write_key(keys / kRootFile, {.key = root}); }

void write_managers_key(const Path& keys, const Key& root, uint32_t pool_name) {
  write_key(keys / kManagersFile, {pool_name, managers_key(root)});
}

void write_head_key(const Path& keys, const Key& root, Head head, uint32_t generation) {
  write_key(head_key_file(keys, head), {generation, head_key(root, head, generation)});
}

void write_new_cluster(const Config& config, const std::function<void(const Key&)>& finish) {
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
  try {
    write_root_key(config.keys, root);
    write_managers_key(config.keys, root);
    for (const HostConfig& host : config.hosts) write_head_key(config.keys, root, host.head, 0);
    finish(root);
  } catch (const std::exception&) {
    if (std::error_code harmless; !exists(config.dir / kConfigFile))
      remove(config.keys / kRootFile, harmless);
    throw;
  }
}

}  // namespace tenure::cluster
