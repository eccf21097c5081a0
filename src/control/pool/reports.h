// What each device's service reports about the device, and about the daemons that send it notices.
#pragma once

#include <set>

#include "control/pool/service_links.h"
#include "core/protocol/traffic.h"

namespace tenure::control {

struct DeviceReport {
  struct Notice {
    Role role{};
    Head index{};
    Duration age{};
    std::string problem;
    uint64_t config = 0;  // its cluster.toml's digest; 0 if it does not say
  };

  std::string version;  // empty: the service did not answer, and all else is empty too
  Duration uptime{};
  std::string problem;
  std::optional<DeviceTime> memory_lost_at;
  std::vector<Notice> notices;
  // The fingerprints of the root key that it admits, and of the next if it has one. None before version 0.4.
  std::vector<uint64_t> roots;
  // The agents and managers whose latest connection for beats or polls had a key from the one or the other.
  std::set<std::pair<Role, Head>> on_root_key;
  std::set<std::pair<Role, Head>> on_next_key;
  TrafficByHead traffic;
  std::map<Head, uint32_t> ended;  // the holders of whom its own cluster.toml says `share_cache = false`

  Duration managers_silence() const;  // since any of them was heard
};

// REQUIRES: `links` have the managers' key.
Task<DeviceReport> read_report(ServiceLinks& links, DeviceIndex device);
// The same of every device at once. One that takes longer than `limit` has not answered.
Task<std::vector<DeviceReport>> read_reports(ServiceLinks& links, Duration limit = 5s);

// What the devices have heard from one manager or agent.
struct LastHeard {
  std::optional<Duration> silence;  // none: no device has listened for long enough to tell
  std::string problem;              // from a recent notice
  uint64_t config = 0;              // likewise
};
LastHeard last_heard(std::span<const DeviceReport> reports, Role role, Head index);

// A daemon that has not been heard for this long is shown as stalled.
inline constexpr Duration kStalledAfter = 3s;

}  // namespace tenure::control
