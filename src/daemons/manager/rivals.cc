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

uint64_t rank_of(const Heads& heads) { return ManagersBoard::of(heads.header).rank; }

bool has_hosts(const Heads& heads) {
  return std::ranges::any_of(heads.records, [](const HeadRecord& record) { return record.tenancy.in_use(); });
}

// Whether shutting `loser` would end claims for a server that no host uses, as after a wrong cluster.toml.
bool would_only_harm(const Heads& loser, const Heads& winner) {
  return has_hosts(loser) && !winner.has_beating_host();
}

// Ends its claims, and makes it admit nobody: for as long as this is repeated, and then until a manager comes
// that ranks its address at `bar` or above.
Task<> shut(const control::ManagerPort& port, Heads seen, uint64_t bar) {
  Channel channel = port.pinned(seen.id, Purpose::kWatch);
  const Reply marked = co_await channel.store(
      ManagersBoard::at(port.layout, offsetof(ManagersBoard, outranked)), bytes_of(seen.now));
  if (!marked.ok()) co_return;
  if (rank_of(seen) < bar)
    co_await channel.cas(ManagersBoard::at(port.layout, offsetof(ManagersBoard, rank)), rank_of(seen), bar);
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

std::string format_servers(const KnownServers& servers, const std::string& cluster) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const KnownServer& server : servers) {
    list.push_back({{"device", raw(server.device)},
                    {"address", server.address},
                    {"blocks", server.blocks},
                    {"rank", server.rank}});
  }
  return nlohmann::ordered_json{{"version", kFileVersion}, {"cluster", cluster}, {"servers", list}}.dump(2) +
         "\n";
}

KnownServers parse_servers(std::string_view text, const std::string& cluster) {
  const nlohmann::json file = nlohmann::json::parse(text);
  if (file.at("version") != kFileVersion) throw std::runtime_error("it is of another version");
  KnownServers servers;
  if (file.at("cluster") != cluster) return servers;
  for (const nlohmann::json& entry : file.at("servers")) {
    const KnownServer& server = servers.emplace_back(
        KnownServer{entry.at("device").get<DeviceIndex>(), entry.at("address").get<std::string>(),
                    entry.at("blocks").get<BlockCount>(), entry.at("rank").get<uint64_t>()});
    cluster::parse_address(server.address);
    if (server.blocks == 0 || server.blocks > kMaxPoolBlocks)
      throw std::runtime_error("no device has such memory");
  }
  return servers;
}

Rivals::Rivals(control::ManagerPort& port, const Heads& present, const control::Policy& policy,
               KnownServers& known)
    : port_(port),
      device_(port.reader.identity().device_index),
      present_(present),
      policy_(policy),
      known_(known) {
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

KnownServers::iterator Rivals::present_entry() {
  return std::ranges::find_if(known_, [this](const KnownServer& server) {
    return server.device == device_ && server.address == port_.site.endpoint.address;
  });
}

uint64_t Rivals::own_rank() {
  const auto entry = present_entry();
  uint64_t rank = entry == known_.end() ? 0 : entry->rank;
  for (const KnownServer& other : former()) rank = std::max(rank, other.rank + 1);
  return rank;
}

void Rivals::note_present() {
  const KnownServer present{device_, port_.site.endpoint.address, port_.site.blocks,
                            std::max(own_rank(), rank_of(present_))};
  if (std::ranges::count(known_, present) != 0) return;
  std::erase_if(known_, [&](const KnownServer& server) { return server.address == present.address; });
  if (const KnownServers others = former(); others.size() > kMostFormer) std::erase(known_, others.front());
  known_.push_back(present);
}

Task<std::string> Rivals::rank_present() {
  const uint64_t held = rank_of(present_);
  if (!serves(present_) && held > own_rank()) {
    co_return fmt::format(
        "device {} has left {}, and the server there is shut; copy the current cluster.toml to this manager, "
        "or if the device is to return there, free that memory with `tenure down` and start it again",
        raw(device_), port_.site.endpoint.address);
  }
  note_present();  // before it is admitted, since a former server may answer a moment after that
  const uint64_t wanted = serves(present_) ? own_rank() : 0;
  if (wanted == held) co_return "";
  Channel channel = port_.pinned(present_.id, Purpose::kWatch);
  co_await channel.cas(ManagersBoard::at(port_.layout, offsetof(ManagersBoard, rank)), held, wanted);
  co_return "";
}

Task<> Rivals::watch() {
  for (;;) {
    std::string problem;
    for (const KnownServer& server : former()) {
      control::ManagerPort other = port_.at({.endpoint = {server.address}, .blocks = server.blocks});
      const bool is_in_use = co_await prevails(server, other);
      if (!is_in_use) continue;
      port_.may_have_rival = true;
      co_await control::bring_bans(other, policy_);
      problem = fmt::format(
          "device {} still runs at {}, so the server at {} is kept out of use; stop the one that should go, "
          "or correct the address in cluster.toml",
          raw(device_), server.address, port_.site.endpoint.address);
    }
    port_.may_have_rival = !problem.empty();
    if (problem.empty() && present_.ok()) problem = co_await rank_present();
    problem_ = present_.ok() ? problem : "";
    co_await sleep(port_.reader.runtime(), kLook);
  }
}

Task<bool> Rivals::prevails(KnownServer server, const control::ManagerPort& other) {
  // Its machine may have booted since, and a manager with that address have admitted the new memory.
  Channel channel = other.pinned(control::ManagerPort::kAnyMemory, Purpose::kWatch);
  const Heads theirs = co_await control::read_heads(channel, other.layout);
  if (!theirs.ok()) {
    if (theirs.status != Status::kBroken) std::erase(known_, server);  // another has the address
    co_return false;
  }
  // Read afterwards, since both addresses may lead to one server, whose memory has just changed.
  Channel own = port_.pinned(control::ManagerPort::kAnyMemory, Purpose::kWatch);
  const Heads ours = co_await control::read_heads(own, port_.layout);
  if (ours.ok() && ours.id == theirs.id) co_return false;
  const auto entry = present_entry();
  const bool is_later = entry != known_.end() && rank_of(theirs) > std::max(rank_of(ours), entry->rank);
  // A manager that has forgotten a move cannot tell an old cluster.toml from a move back.
  const bool is_unsure = entry == known_.end() && rank_of(theirs) > rank_of(ours) && has_hosts(theirs);
  if (serves(theirs) && serves(ours) && is_unsure) co_return true;
  if (serves(theirs) && serves(ours) &&
      (is_later ? would_only_harm(ours, theirs) : would_only_harm(theirs, ours)))
    co_return true;
  if (serves(theirs) && (is_later || !serves(ours))) {
    if (ours.ok()) co_await shut(port_, ours, 0);
    co_return true;
  }
  if (serves(ours)) co_await shut(other, theirs, std::max(own_rank(), rank_of(ours)));
  co_return false;
}

}  // namespace tenure::manager
