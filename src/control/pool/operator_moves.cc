// The part of Operator that gives a device another server.
#include <fmt/core.h>

#include "control/pool/operator.h"

namespace tenure::control {
namespace {

Change naming(DeviceIndex device, std::function<uint32_t(Setting)> name_after) {
  auto edit = [=, name_after = std::move(name_after)](Policy& policy, const Change::Copies& /*copies*/,
                                                      uint32_t counter) {
    Setting& server = policy.servers.at(raw(device));
    return assign(server, {counter, raw(kOperator), name_after(server)});
  };
  return {.numbered = std::move(edit), .moving = device};
}

Task<ServerName> name_at(ManagerPort& port, std::string_view advice) {
  const Replica copy = co_await read_replica(port.reader, port.layout);
  if (copy.roll.server != ServerName{}) co_return copy.roll.server;
  const Status why = copy.ok() ? Status::kBadVersion : copy.heads.status;
  throw std::runtime_error(fmt::format(
      "at {}, {}", port.site.endpoint.address,
      why == Status::kBroken ? fmt::format("nothing answers; {}", advice) : std::string(explain(why))));
}

}  // namespace

// After the first change no server serves, and no other change is complete.
Task<ChangeOutcome> Operator::move(DeviceIndex device, std::optional<std::string> from, Duration timeout) {
  const ServerName name = co_await name_at(port(device), "start the device's new server there");
  Site site = port(device).site;
  site.endpoint.address = from.value_or("");
  ManagerPort former = port(device).at(site);
  ServerName old{};
  if (from)
    old = co_await name_at(former, "if the old server is off for good, give --force in place of --from");

  bool is_needless = false;
  const auto leaving = [&](Setting named) {
    is_needless = named.value() == raw(name);
    if (is_needless) return raw(name);
    if (from && named.value() != 0 && (named.value() | 1) != raw(old)) {
      throw std::runtime_error(
          fmt::format("the server at {} is not the one that device {} has had", *from, raw(device)));
    }
    return named.value() & ~1U;
  };
  Task<ChangeOutcome> first = change(naming(device, leaving), timeout);
  ChangeOutcome left = co_await first;
  if (!left.saved || is_needless) co_return left;
  if (from) {
    Policy policy;
    co_await replicas_.settle(policy);
    const Replica copy = co_await bring_bans(former, policy);
    if (copy.roll.readiness != Readiness::kUnnamed) {
      throw std::runtime_error(
          fmt::format("the server at {} has not stopped serving; run the command again", *from));
    }
  }
  Task<ChangeOutcome> second =
      change(naming(device, [name](Setting /*named*/) { return raw(name); }), timeout);
  ChangeOutcome outcome = co_await second;
  co_return outcome;
}

}  // namespace tenure::control
