// The part of Operator that gives a device another server.
#include <fmt/core.h>

#include "control/pool/operator.h"

namespace tenure::control {
namespace {

Change naming(DeviceIndex device, std::function<std::optional<uint32_t>(Setting)> name_after) {
  return {.setting = [=](Policy& policy) -> Setting& { return policy.servers.at(raw(device)); },
          .numbered =
              [name_after = std::move(name_after)](Setting held, const Change::Copies& /*copies*/,
                                                   uint32_t counter) {
                const std::optional<uint32_t> name = name_after(held);
                return name ? Setting(counter, raw(kOperator), *name) : held;
              },
          .moving = device,
          .needs_policy = false};
}

Task<Replica> server_at(ManagerPort& port, std::string_view advice) {
  const Replica copy = co_await read_replica(port.reader, port.layout);
  if (copy.roll.server != ServerName{}) co_return copy;
  const Status why = copy.ok() ? Status::kBadVersion : copy.heads.status;
  throw std::runtime_error(fmt::format(
      "at {}, {}", port.site.endpoint.address,
      why == Status::kBroken ? fmt::format("nothing answers; {}", advice) : std::string(explain(why))));
}

}  // namespace

// After the first change no server serves, and no other change is complete.
Task<ChangeOutcome> Operator::move(DeviceIndex device, std::optional<std::string> from, Duration timeout) {
  const Replica next = co_await server_at(port(device), "start the device's new server there");
  const std::string& address = port(device).site.endpoint.address;
  // It takes the name of a new address as soon as a manager reaches it there.
  const ServerName name =
      next.file().address == server_name(address) ? server_name(address) : next.roll.server;
  Site site = port(device).site;
  site.endpoint.address = from.value_or("");
  ManagerPort former = port(device).at(site);
  Replica old;
  if (from)
    old = co_await server_at(former, "if the old server is off for good, give --force in place of --from");
  const bool must_stop = from && old.heads.id != next.heads.id;
  const bool waits_under_the_old_name =
      !next.admitting() && next.servers[raw(device)].value() == raw(name) && name != server_name(address);
  if (from ? must_stop && old.roll.server == name : waits_under_the_old_name) {
    throw std::runtime_error(fmt::format(
        "the server at {} has the same `address` in its own cluster.toml as the old one; give each "
        "its own and restart it, then run this again",
        address));
  }

  bool is_needless = false;
  const auto leaving = [&](Setting named) -> std::optional<uint32_t> {
    is_needless = named.value() == raw(name) || (!must_stop && named.value() == raw(next.roll.server));
    if (is_needless) return std::nullopt;
    if (from && named.value() != 0 && (named.value() | 1) != raw(old.roll.server)) {
      throw std::runtime_error(
          fmt::format("the server at {} is not the one that device {} has had", *from, raw(device)));
    }
    return named.value() & ~1U;
  };
  Task<ChangeOutcome> first = change(naming(device, leaving), timeout);
  ChangeOutcome left = co_await first;
  left.is_half_a_move = !is_needless;
  if (!left.saved) co_return left;
  if (must_stop) {
    Policy policy;
    co_await replicas_.settle(policy);
    const Replica copy = co_await bring_policy(former, policy);
    if (copy.roll.readiness != Readiness::kUnnamed) {
      throw std::runtime_error(
          fmt::format("the server at {} has not stopped serving; run the command again, or stop it for good "
                      "and give --force",
                      *from));
    }
  }
  if (is_needless) co_return left;
  Task<ChangeOutcome> second =
      change(naming(device, [name](Setting /*named*/) { return raw(name); }), timeout);
  ChangeOutcome outcome = co_await second;
  outcome.is_half_a_move = !outcome.recorded;
  co_return outcome;
}

}  // namespace tenure::control
