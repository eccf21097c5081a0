#include "daemons/agent/cache_watch.h"

#include "client/cache/index.h"
#include "core/config/keeper_file.h"
#include "core/net/socket.h"

namespace tenure::agent {
namespace {

constexpr int kMostSilentLooks = 5;             // one keeper takes a few seconds to hand over to the next
constexpr uintmax_t kIndexGrowsBy = 320 << 10;  // at most, at once

}  // namespace

void CacheWatch::look(bool in_use) {
  std::error_code no_index;
  const uintmax_t room = space(keeper_file(agent_socket_, "index"), no_index).available;
  index_is_cramped_ = !no_index && room < kIndexGrowsBy;
  ++silent_looks_;
  if (probe_) {
    if (!net::receive_message(probe_)) return;
    probe_ = {};
    silent_looks_ = 0;
  }
  try {
    probe_ = net::connect_unix(keeper_file(agent_socket_, "sock"));
    shutdown(probe_.get(), SHUT_WR);
    is_missing_ = false;
    missing_looks_ = 0;
  } catch (const std::system_error& error) {
    const std::error_code why = error.code();
    is_missing_ = why == std::errc::no_such_file_or_directory || why == std::errc::connection_refused;
    missing_looks_ = is_missing_ ? missing_looks_ + 1 : 0;
    const bool accepts_nobody = why == std::errc::resource_unavailable_try_again;
    if (!accepts_nobody && !(is_missing_ && in_use)) silent_looks_ = 0;
  }
}

bool CacheWatch::has_left() const {
  return is_a_users_file(agent_socket_, keeper_file(agent_socket_, "leaving"));
}

bool CacheWatch::needs_keeper() const try {
  if (missing_looks_ == 0 || missing_looks_ % kMostSilentLooks != 0) return false;
  if (!has_left() && exists(keeper_file(agent_socket_, "tickets"))) return true;
  const auto index = cache::Index::open(keeper_file(agent_socket_, "index"), cache::Index::Use::kErasing);
  return index && (index->header().offers > 0 || index->header().drains.is_leaving());
} catch (const std::runtime_error&) {
  return false;
}

std::string CacheWatch::problem() const {
  if (has_left())
    return "it has left the cache, so every set fails; reboot it, or run `tenure cache stay` there";
  if (silent_looks_ <= kMostSilentLooks) {
    return index_is_cramped_ ? "its cache's index cannot grow, so sets evict though the pool may have room; "
                               "enlarge the file system of its agent's socket"
                             : "";
  }
  return is_missing_ ? "its cache is in use, but no keeper serves it; start or restart `tenure cache` there"
                     : "its cache's keeper does not answer, so every set fails; resume or restart `tenure "
                       "cache` there";
}

}  // namespace tenure::agent
