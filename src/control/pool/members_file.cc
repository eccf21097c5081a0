#include "control/pool/members_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "control/pool/policy.h"
#include "core/config/config_file.h"
#include "core/config/pids.h"

namespace tenure::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kVersion = 1;

uint64_t millis_of(std::chrono::system_clock::time_point time) {
  return std::max<int64_t>(time.time_since_epoch() / 1ms, 0);
}

// Under `up` all daemons read the operator's own file, so it cannot be a copy that lags.
bool is_the_only_file(const cluster::Config& config) try {
  return cluster::read_pids(config.dir).supervisor().has_value();
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

uint64_t made_at(const cluster::Path& file) {
  struct statx status {};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    return 0;
  return status.stx_btime.tv_sec * 1000 + status.stx_btime.tv_nsec / 1'000'000;
}

MembersFile::MembersFile(const cluster::Path& folder, uint64_t first_ran) : file_(folder / "members.json") {
  try {
    if (!exists(file_)) {
      written_ = first_ran;
      return;
    }
    const Json saved = Json::parse(read_file(file_));
    if (saved.at("version") != kVersion) throw std::runtime_error("it is of another version");
    hosts_ = parse_member_edits(saved.at("members"));
    written_ = saved.at("written");
    has_followed_ = true;
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}: {}", file_.string(), error.what());
  }
}

MemberEdits MembersFile::follow(const cluster::Config& config) {
  std::error_code gone;
  const auto time = last_write_time(config.dir / cluster::kConfigFile, gone);
  const uint64_t before = written_;
  if (!gone) written_ = millis_of(std::chrono::file_clock::to_sys(time));
  const uint64_t now = millis_of(std::chrono::system_clock::now());
  const bool is_first = !std::exchange(has_followed_, true);
  const bool looks_old = written_ < before && before <= now;
  const bool is_old_copy = looks_old && (is_first || !is_the_only_file(config));
  const bool is_later_file = before != 0 && !is_old_copy;
  const bool is_newer = before != 0 && written_ > before;
  // Some tools give every file the same time.
  const uint64_t edited = written_ == before || looks_old ? now : std::min(written_, now);

  MemberEdits hosts, edits;
  for (const cluster::HostConfig& host : config.hosts) {
    const auto found = hosts_.find(host.head);
    const bool is_known = found != hosts_.end() && found->second.holder() == host.holder;
    const MemberEdit last = is_known ? found->second : MemberEdit(host.holder, 0, host.share_cache);
    const bool differs = last.is_member() != host.share_cache;
    // This machine may have missed the file that had the host as a member.
    const bool ends = host.ends_membership && (is_known || is_first ? is_newer : is_later_file);
    // The file that this one replaced may have had its end.
    const bool begins = host.share_cache && is_first && is_newer;
    MemberEdit& next = hosts[host.head] = differs ? MemberEdit(host.holder, 0, host.share_cache) : last;
    if ((differs && !is_old_copy) || ends || begins)
      next = {host.holder, std::max(edited, last.millis() + 1), host.share_cache};
    if (next.millis() != 0) edits[host.head] = next;
  }
  hosts_ = std::move(hosts);
  return edits;
}

bool MembersFile::save() const {
  const Json saved{{"version", kVersion}, {"written", written_}, {"members", format_member_edits(hosts_)}};
  try {
    replace_file(file_, saved.dump(2) + "\n");
    return true;
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());  // the log or the policy's file reports a bad disk
    return false;
  }
}

}  // namespace tenure::control
