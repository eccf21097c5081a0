// Key files. Each is one line, "tenure-key-1 GENERATION HEX", that only its owner may read. The managers' key
// has the pool's name for a generation, once it has been rotated.
#pragma once

#include <functional>

#include "core/config/config.h"

namespace tenure::cluster {

inline constexpr std::string_view kRootFile = "root.key";
inline constexpr std::string_view kNextRootFile = "root.next.key";
inline constexpr std::string_view kManagersFile = "managers.key";

// Throws, saying that it needs `whose`, if the file is missing.
HeadKey read_key(const Path& file, std::string_view whose);

// Each makes the folder `keys` if need be.
void write_key(const Path& file, const HeadKey& key);
void write_root_key(const Path& keys, const Key& root);
void write_managers_key(const Path& keys, const Key& root, uint32_t pool_name = 0);
void write_head_key(const Path& keys, const Key& root, Head head, uint32_t generation);

// Writes every key of a new cluster, and calls `finish` with the root key to write the rest. Throws if the
// folder has, or had, a cluster already. After a failure it may be called again.
void write_new_cluster(const Config& config, const std::function<void(const Key&)>& finish);

// Tells keys apart, and gives nothing of them away.
uint64_t fingerprint(const Key& key);
uint64_t fingerprint(std::string_view text);  // the same in every build, so it may be stored

Path head_key_file(const Path& keys, Head head);

}  // namespace tenure::cluster
