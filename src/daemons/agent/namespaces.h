// Answers about the host's cache, straight from its files, so that no keeper or user is held up by them.
#pragma once

#include "client/agent_link/messages.h"

namespace tenure::agent {

// A name that is not UTF-8 gets C's escapes.
std::string as_text(const std::string& name);

// {"namespaces": [[id, name or null, values, bytes, coldest ns, hits, misses, evictions]]}
Json list_namespaces(const std::filesystem::path& socket, bool has_keeper);
// {"erased", "arrivals"}. See Index::arrivals.
Json clear_namespace(const std::filesystem::path& socket, uint64_t hash);

}  // namespace tenure::agent
