// The limits that control groups put on this process. `root` is for tests.
#pragma once

#include <filesystem>
#include <vector>

namespace tenure {

// The folders, in either version, of every group whose limits for `controller` bind it. Some may not exist.
std::vector<std::filesystem::path> cgroups_of(std::string_view controller, const std::filesystem::path& root);

// How many cores' worth of time it may use. Infinity if there is no quota.
double cpu_quota(const std::filesystem::path& root = "/");

}  // namespace tenure
