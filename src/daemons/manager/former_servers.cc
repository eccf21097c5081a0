#include "daemons/manager/former_servers.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/config/address.h"

namespace tenure::manager {
namespace {

constexpr int kFileVersion = 2;  // version 1 also had a rank for each
constexpr Duration kLook = 500ms;
constexpr size_t kMostFormer = 4;  // of each device
constexpr std::string_view kHowToReplace =
    "put the device's own address back in cluster.toml. A server with other memory joins as a new device, by "
    "`tenure device add`, and `tenure device remove` takes out the old one";

Task<control::Replica> bring_to(KnownServer server, const control::ManagerPort& port,
                                const control::Policy& policy, KnownServers& known) {
  control::ManagerPort other = port.at({.endpoint = {server.address}, .blocks = server.blocks});
  const control::Replica copy = co_await control::bring_policy(other, policy);
  const Status status = copy.heads.status;
  if (status == Status::kBadKey || status == Status::kMisplaced) std::erase(known, server);  // another's now
  co_return copy;
}

}  // namespace

std::string format_servers(const KnownServers& servers, const std::string& cluster) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const KnownServer& server : servers) {
    list.push_back({{"device", raw(server.device)}, {"address", server.address}, {"blocks", server.blocks}});
  }
  return nlohmann::ordered_json{{"version", kFileVersion}, {"cluster", cluster}, {"servers", list}}.dump(2) +
         "\n";
}

KnownServers parse_servers(std::string_view text, const std::string& cluster) {
  const nlohmann::json file = nlohmann::json::parse(text);
  if (file.at("version") != 1 && file.at("version") != kFileVersion)
    throw std::runtime_error("it is of another version");
  KnownServers servers;
  if (file.at("cluster") != cluster) return servers;
  for (const nlohmann::json& entry : file.at("servers")) {
    const KnownServer& server = servers.emplace_back(KnownServer{entry.at("device").get<DeviceIndex>(),
                                                                 entry.at("address").get<std::string>(),
                                                                 entry.at("blocks").get<BlockCount>()});
    cluster::parse_address(server.address);
    if (server.blocks == 0 || server.blocks > kMaxPoolBlocks)
      throw std::runtime_error("no device has such memory");
  }
  return servers;
}

Task<> dismiss(const control::ManagerPort& port, bool has_heard, const control::Policy& policy,
               KnownServers& known) {
  const DeviceIndex device = port.reader.identity().device_index;
  if (has_heard) std::erase(known, KnownServer{device, port.site.endpoint.address, port.site.blocks});
  while (std::ranges::count(known, device, &KnownServer::device) > 0) {
    co_await sleep(port.reader.runtime(), kLook);
    const KnownServers servers = known;
    for (const KnownServer& server : servers) {
      if (server.device != device || !policy.removes(raw(device))) continue;
      const control::Replica copy = co_await bring_to(server, port, policy, known);
      if (copy.ok()) std::erase(known, server);
    }
  }
}

FormerServers::FormerServers(control::ManagerPort& port, const control::Heads& present,
                             const control::Policy& policy, Signal& policy_due, KnownServers& known)
    : port_(port),
      device_(port.reader.identity().device_index),
      present_(present),
      policy_(policy),
      policy_due_(policy_due),
      known_(known) {
  watching_ = watch().in_background();
}

KnownServers FormerServers::former() const {
  KnownServers servers = known_;
  std::erase_if(servers, [this](const KnownServer& server) {
    return server.device != device_ || server.address == port_.site.endpoint.address;
  });
  return servers;
}

void FormerServers::note_present() {
  const KnownServer present{device_, port_.site.endpoint.address, port_.site.blocks};
  if (std::ranges::count(known_, present) != 0) return;
  std::erase_if(known_, [&](const KnownServer& server) { return server.address == present.address; });
  if (const KnownServers others = former(); others.size() > kMostFormer) std::erase(known_, others.front());
  known_.push_back(present);
}

// As a server is whose folder was copied from there. Memory that has served is the device's at any address.
bool FormerServers::is_named_as(const Sighting& former, const control::Heads& server) const {
  const Roll roll = Roll::of(server.header);
  return server.header.admitting == 0 && roll.readiness == Readiness::kWaiting &&
         roll.server == control::server_name(former.address);
}

bool FormerServers::doubts(const control::Heads& server) const {
  if (Roll::of(server.header).readiness != Readiness::kWaiting) return false;
  if (!seen_) return true;
  return std::ranges::any_of(*seen_, [&](const Sighting& former) {
    return former.id != server.id && (former.serves || is_named_as(former, server));
  });
}

std::string FormerServers::problem() const {
  if (!seen_ || !present_.ok()) return "";
  for (const Sighting& former : *seen_) {
    if (former.id == present_.id) continue;  // both addresses lead to one server
    if (is_named_as(former, present_)) {
      return fmt::format(
          "the server at {2} has device {0}'s former address, {1}, in its own cluster.toml, so it is kept "
          "out of use; {3}",
          raw(device_), former.address, port_.site.endpoint.address, kHowToReplace);
    }
    if (!former.serves) continue;
    return fmt::format(
        "device {} still runs at {}, so the server at {} {}; {}", raw(device_), former.address,
        port_.site.endpoint.address,
        obstacle_in(present_.header) == Status::kOk ? "is not its only one" : "is kept out of use",
        kHowToReplace);
  }
  return "";
}

Task<> FormerServers::watch() {
  for (;;) {
    std::vector<Sighting> seen;
    for (const KnownServer& server : former()) {
      const control::Replica copy = co_await bring_to(server, port_, policy_, known_);
      seen.push_back({server.address, copy.heads.id, copy.serves()});
    }
    if (std::exchange(seen_, seen) != seen) policy_due_.notify();
    co_await sleep(port_.reader.runtime(), kLook);
  }
}

}  // namespace tenure::manager
