// Programs of version 0.3.0 that name the agent by a symbolic link look for the cache's files beside that
// link. Links in those places lead them to the host's one cache, and keep them from starting another.
#pragma once

#include <filesystem>

namespace tenure::cache {

// `named` is how a user or keeper was given the socket `real`. Ends any cache beside a link, and then empties
// the host's, which has missed that one's sets and deletes. Unavailable if such a cache stays.
void unite_caches(const std::filesystem::path& named, const std::filesystem::path& real);

}  // namespace tenure::cache
