#include "control/pool/seeds.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "control/pool/policy.h"

namespace tenure::control {

Seeds::Seeds(const cluster::Path& folder) {
  const cluster::Path file = folder / "members.json";
  try {
    if (exists(file)) kept_ = parse_members(nlohmann::ordered_json::parse(read_file(file)).at("members"));
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}: {}", file.string(), error.what());
  }
}

MemberSettings Seeds::edits() const {
  MemberSettings edits = kept_;
  std::erase_if(edits, [](const auto& entry) { return entry.second.rank() == 0; });
  return edits;
}

MemberSettings Seeds::of_a_device(const cluster::Config& config) const {
  MemberSettings seeds = edits();
  for (const cluster::HostConfig& host : config.hosts) {
    if (host.share_cache || host.ends_membership)
      seeds[host.head] = std::max(seeds[host.head], MemberSetting::seed(host.holder, host.share_cache));
  }
  return seeds;
}

MemberSettings Seeds::of_a_manager(const cluster::Config& config) const {
  MemberSettings seeds = edits();
  for (const cluster::HostConfig& host : config.hosts) {
    const auto kept = kept_.find(host.head);
    const bool is_old = kept != kept_.end() && kept->second.ends(host.holder);
    if (host.ends_membership && !is_old)
      seeds[host.head] = std::max(seeds[host.head], MemberSetting::seed(host.holder, false));
  }
  return seeds;
}

}  // namespace tenure::control
