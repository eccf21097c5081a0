#include "control/pool/members_file.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "control/pool/policy.h"
#include "core/config/config_file.h"

namespace tenure::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kVersion = 1;

uint64_t millis_of(std::chrono::system_clock::time_point time) {
  return std::max<int64_t>(time.time_since_epoch() / 1ms, 0);
}

}  // namespace

MembersFile::MembersFile(const cluster::Path& folder) : file_(folder / "members.json") {
  try {
    if (!exists(file_)) return;
    const Json saved = Json::parse(read_file(file_));
    if (saved.at("version") != kVersion) throw std::runtime_error("it is of another version");
    written_ = saved.at("written");
    hosts_ = parse_member_edits(saved.at("members"));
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
  // Some tools give every file the same time.
  const uint64_t edited = written_ == before ? now : std::min(written_, now);
  const bool is_old_copy = written_ < before && before <= now;
  const bool is_later_file = before != 0 && !is_old_copy;

  MemberEdits hosts, edits;
  for (const cluster::HostConfig& host : config.hosts) {
    MemberEdit& next = hosts[host.head] = {host.holder, 0, host.share_cache};
    const auto last = hosts_.find(host.head);
    if (last == hosts_.end() || last->second.holder() != host.holder) {
      // This machine may have missed the file that had it as a member.
      if (host.ends_membership && is_later_file) next = {host.holder, edited, false};
    } else if (last->second.is_member() == host.share_cache) {
      next = last->second;
    } else if (!is_old_copy) {
      next = {host.holder, std::max(edited, last->second.millis() + 1), host.share_cache};
    }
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
