#include "daemons/manager/rivals.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/config/address.h"

namespace tenure::manager {
namespace {

using control::Heads;
using control::ManagersBoard;

constexpr int kFileVersion = 1;
constexpr Duration kLook = 500ms;
constexpr size_t kMostFormer = 4;  // of each device

bool serves(const Heads& heads) { return heads.ok() && heads.header.admitting != 0; }

// Makes it admit nobody, for as long as this is repeated, and ends its claims.
Task<> shut(const control::ManagerPort& port, Heads seen) {
  Channel channel = port.pinned(seen.id, Purpose::kWatch);
  const Reply marked = co_await channel.store(
      ManagersBoard::at(port.layout, offsetof(ManagersBoard, outranked)), bytes_of(seen.now));
  if (!marked.ok()) co_return;
  if (serves(seen)) {
    const decltype(ManagersBoard::merged) none{};
    co_await channel.store(ManagersBoard::at(port.layout, offsetof(ManagersBoard, merged)), bytes_of(none));
    co_await channel.cas(port.layout.header.start + offsetof(ControlHeader, admitting), seen.header.admitting,
                         0);
  }
  std::vector<Fence> fences;
  for (size_t head = 0; head < seen.records.size(); ++head) {
    const Tenancy<Incarnation> tenancy = seen.records[head].tenancy;
    if (!tenancy.in_use()) continue;
    fences.push_back(
        {.incarnation = tenancy.number(), .head = Head{} + head, .cause = FenceCause::kDeviceLost});
  }
  co_await port.fence(seen.id, std::move(fences));
}

}  // namespace

std::string format_servers(const KnownServers& servers) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const KnownServer& server : servers) {
    list.push_back({{"device", raw(server.device)},
                    {"address", server.address},
                    {"blocks", server.blocks},
                    {"memory", raw(server.memory)}});
  }
  return nlohmann::ordered_json{{"version", kFileVersion}, {"servers", list}}.dump(2) + "\n";
}

KnownServers parse_servers(std::string_view text) {
  const nlohmann::json file = nlohmann::json::parse(text);
  if (file.at("version") != kFileVersion) throw std::runtime_error("it is of another version");
  KnownServers servers;
  for (const nlohmann::json& entry : file.at("servers")) {
    const KnownServer& server = servers.emplace_back(
        KnownServer{entry.at("device").get<DeviceIndex>(), entry.at("address").get<std::string>(),
                    entry.at("blocks").get<BlockCount>(), entry.at("memory").get<DeviceId>()});
    cluster::parse_address(server.address);
    if (server.blocks == 0 || server.blocks > kMaxPoolBlocks || server.memory == DeviceId{})
      throw std::runtime_error("no device has such memory");
  }
  return servers;
}

Rivals::Rivals(control::ManagerPort& port, const Heads& present, KnownServers& known)
    : port_(port), device_(port.reader.identity().device_index), present_(present), known_(known) {
  port_.may_have_rival = !former().empty();
  watching_ = watch().in_background();
}

KnownServers Rivals::former() const {
  KnownServers servers = known_;
  std::erase_if(servers, [this](const KnownServer& server) {
    return server.device != device_ || server.address == port_.site.endpoint.address;
  });
  return servers;
}

void Rivals::note_present() {
  if (!serves(present_)) return;
  const KnownServer present{device_, port_.site.endpoint.address, port_.site.blocks, present_.id};
  if (std::ranges::count(known_, present) != 0) return;
  std::erase_if(known_, [&](const KnownServer& server) { return server.address == present.address; });
  if (const KnownServers others = former(); others.size() > kMostFormer) std::erase(known_, others.front());
  known_.push_back(present);
}

Task<> Rivals::watch() {
  for (;;) {
    note_present();
    std::string problem;
    for (const KnownServer& server : former()) {
      const bool is_in_use = co_await prevails(server);
      if (!is_in_use) continue;
      problem = fmt::format(
          "device {} still runs at {}, so the server at {} is kept out of use; stop the one that should go, "
          "or "
          "correct the address in cluster.toml",
          raw(device_), server.address, port_.site.endpoint.address);
    }
    problem_ = present_.ok() ? problem : "";
    port_.may_have_rival = !problem.empty();
    co_await sleep(port_.reader.runtime(), kLook);
  }
}

Task<bool> Rivals::prevails(KnownServer server) {
  const control::ManagerPort other = port_.at({.endpoint = {server.address}, .blocks = server.blocks});
  Channel channel = other.pinned(server.memory, Purpose::kWatch);
  const Heads theirs = co_await control::read_heads(channel, other.layout);
  if (!theirs.ok() && theirs.status != Status::kBroken)
    std::erase(known_, server);  // another has the address
  const Heads ours = present_;
  if (!theirs.ok() || (ours.ok() && ours.id == theirs.id)) co_return false;
  // Each admission leaps, so the later one has the higher floor.
  const bool is_later = ManagersBoard::of(theirs.header).born > ManagersBoard::of(ours.header).born;
  if (serves(theirs) && (is_later || !serves(ours))) {
    if (ours.ok()) co_await shut(port_, ours);
    co_return true;
  }
  if (serves(ours)) co_await shut(other, theirs);
  co_return false;
}

}  // namespace tenure::manager
