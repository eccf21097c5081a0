// The limit that NUMA nodes put on a file's memory. The kernel kills once they are full, as at a cgroup's.
#pragma once

#include <optional>

#include "core/base/cgroup.h"

namespace tenure {

// The nodes to which this thread's writes of `file` are bound, as one group: by its cpuset, and by the policy
// of the file's tmpfs or else its own. Nothing if they may use every node, or the file is on no tmpfs.
// `root` is for tests.
std::optional<LimitedGroup> bound_nodes(const std::filesystem::path& file,
                                        const std::filesystem::path& root = "/");

}  // namespace tenure
