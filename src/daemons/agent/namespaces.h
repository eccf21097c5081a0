// Answers about the host's cache, straight from its files, so that no keeper or user is held up by them.
#pragma once

#include "client/agent_link/messages.h"

namespace tenure::agent {

// {"namespaces": [[id, name or null, values, bytes, coldest ns, hits, misses, evictions, tag]]}. Past some
// thousands, those that are idlest and have no rules are summed under one name.
Json list_namespaces(const std::filesystem::path& socket, bool has_keeper);
// {"erased", "arrivals", "has_more"}. See Index::arrivals. `keepers` have a slot. With `only_untold`, it
// spares the values whose namespace's tag is known, and adds {"owners": [[tag, the id that it has here]]}.
Json clear_namespace(const std::filesystem::path& socket, int64_t keepers, uint64_t hash, bool only_untold);

}  // namespace tenure::agent
