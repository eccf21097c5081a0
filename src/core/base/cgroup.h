// The limits that control groups put on this process. `root` is for tests.
#pragma once

#include <filesystem>
#include <vector>

namespace tenure {

// The folders, in either version, of every group whose limits for `controller` bind it. Some may not exist.
std::vector<std::filesystem::path> cgroups_of(std::string_view controller, const std::filesystem::path& root);

// How many cores' worth of time it may use. Infinity if there is no quota.
double cpu_quota(const std::filesystem::path& root = "/");

// Past a hard limit the kernel kills. Past `memory.high` it slows the group almost to a halt.
enum class MemoryLimit : uint8_t { kHard, kAny };
inline constexpr uint64_t kNoMemoryLimit = uint64_t{1} << 60;

// The lowest such limit, in bytes.
uint64_t memory_limit(MemoryLimit kind, const std::filesystem::path& root = "/");
// How many more bytes it can safely take. Each group is known to use at least `own`.
uint64_t memory_left(MemoryLimit kind, uint64_t own, const std::filesystem::path& root = "/");

struct LimitedGroup {
  uint64_t id;  // the same in every container
  uint64_t limit;
  uint64_t used;

  uint64_t left(uint64_t own) const;
};
std::vector<LimitedGroup> limited_groups(MemoryLimit kind, const std::filesystem::path& root = "/");

// Whether a file's pages do: those on tmpfs. Huge pages do not, and a disk's can be dropped.
bool counts_against_limits(const std::filesystem::path& file);

}  // namespace tenure
