#include "client/cache/linked_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include "client/cache/index.h"
#include "core/config/keeper_file.h"

namespace tenure::cache {
namespace {

using Path = std::filesystem::path;

// The lock comes last, and so says that the others are done. No keeper follows a link to its lock.
constexpr std::array kSuffixes = {"index", "sock", "lock"};
constexpr Duration kKeeperEndsWithin = 5s;

Path target_of(const Path& link) {
  std::error_code no_link;
  return read_symlink(link, no_link);
}

// Returns that keeper's lock. A keeper ends when its socket goes.
Fd end_keeper_beside(const Path& link) {
  const Path lock_path = keeper_file(link, "lock");
  if (!target_of(lock_path).empty()) return {};
  Fd lock = open_file(lock_path, O_RDONLY | O_CREAT | O_NOFOLLOW);
  const auto has_ended = [&] {
    remove(keeper_file(link, "sock"));
    return lock_within(0s, lock, LOCK_EX, lock_path);
  };
  if (!poll_until(kKeeperEndsWithin, 2ms, has_ended)) throw std::runtime_error("its keeper does not end");
  return lock;
}

bool has_own_index(const Path& link) {
  std::error_code absent;
  return is_regular_file(symlink_status(keeper_file(link, "index"), absent));
}

void erase_all(const Path& index_path) {
  const std::unique_ptr<Index> index = Index::open(index_path);
  if (!index) return;
  index->for_each_entry([&](EntryId id, uint64_t word) {
    if ((word & state::kValid) != 0) index->withdraw({id, word});
  });
}

void link_files(const Path& link, const Path& real) {
  const bool had_cache = has_own_index(link);
  const Fd lock = end_keeper_beside(link);
  if (has_own_index(link)) {
    if (const auto left = Index::open(keeper_file(link, "index"))) left->retire();
  }
  if (had_cache) erase_all(keeper_file(real, "index"));
  const Path draft = keeper_file(link, fmt::format("{}.new", gettid()));
  for (const char* suffix : kSuffixes) {
    create_symlink(keeper_file(real, suffix), draft);
    rename(draft, keeper_file(link, suffix));
  }
}

}  // namespace

void unite_caches(const Path& named, const Path& real) {
  for (const char* suffix : kSuffixes) {  // the socket's own path may have been a link before
    if (!target_of(keeper_file(real, suffix)).empty()) unlink(keeper_file(real, suffix).c_str());
  }
  if (target_of(named).empty()) return;
  claim_keeper_stem(real);
  claim_keeper_stem(named);
  const Path lock = keeper_file(named, "lock");
  std::error_code absent;
  if (equivalent(lock, keeper_file(real, "lock"), absent) || target_of(lock) == keeper_file(real, "lock"))
    return;
  try {
    link_files(named, real);
  } catch (const std::runtime_error& error) {
    if (!has_own_index(named)) return;  // as in a folder that is read-only
    Error(Failure::kUnavailable,
          fmt::format("a second cache, of version 0.3.0, lies beside the link {} ({}): stop its keeper",
                      named.string(), error.what()))
        .raise();
  }
}

}  // namespace tenure::cache
