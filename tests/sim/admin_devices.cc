// The operator drains devices, and removes them.
#include "admin.h"
#include "control/offers/request.h"

namespace tenure::sim {
namespace {

using control::Duty;

constexpr Duration kRequestLifetime = 5s;
constexpr Duration kTakesStop = 1s;

}  // namespace

void Admin::drain(Server& server, bool draining) {
  world_.scheduler.trace("the operator {} d{}", draining ? "drains" : "undrains", raw(server.index));
  run([&](Command& command) { return empty(command.op, server, draining); });
}

void Admin::remove(Server& server, Runtime::Callback announce) {
  world_.scheduler.trace("the operator removes d{}", raw(server.index));
  run([&](Command& command) { return take_out(command.op, server, std::move(announce)); });
}

// Returns whether any device has the order. One that is not complete leaves the device in doubt for good.
Task<bool> Admin::set_duty(control::Operator& op, Server& server, Duty duty) {
  Drain& drain = drains_[server.index];
  const bool first = drain.open++ == 0;
  const uint64_t number = ++drain.commands;
  const control::ChangeOutcome outcome = co_await op.set_duty(server.index, duty);
  if (outcome.complete() && first && number == drain.commands) {
    world_.scheduler.trace("the command on d{} is complete", raw(server.index));
    world_.scheduler.count("drains and undrains completed");
    drain = {.draining = duty != Duty::kServing, .since = world_.disturb(world_.now()), .commands = number};
  }
  co_return outcome.recorded;
}

Task<> Admin::empty(control::Operator& op, Server& server, bool draining) {
  const bool recorded = co_await set_duty(op, server, draining ? Duty::kDraining : Duty::kServing);
  for (Head head{}; recorded && draining && raw(head) < world_.heads && !world_.calm(); head = head + 1) {
    const std::optional<Identity> agent = server.witness.live(head);
    if (!agent || server.witness.blocks_of(head) == 0) continue;
    offers::Request request{.incarnation = agent->incarnation,
                            .count = static_cast<uint32_t>(server.site.blocks),
                            .wish = offers::Wish::kRange};
    control::ManagerPort& port = op.port(server.index);
    co_await offers::post_request(port.reader, port.layout, head, request, kRequestLifetime);
  }
}

Task<> Admin::take_out(control::Operator& op, Server& server, Runtime::Callback announce) {
  const bool recorded = co_await set_duty(op, server, Duty::kDraining);
  if (!recorded) co_return;
  const control::Heads heads = co_await op.heads(server.index);
  std::vector<Fence> fences;
  for (Head head{}; raw(head) < heads.records.size(); head = head + 1) {
    const HeadRecord record = heads.of(head);
    if (record.owned + record.offered == 0) continue;
    allow_fence(head, FenceCause::kReclaim);
    fences.push_back({.incarnation = record.tenancy.number(), .head = head, .cause = FenceCause::kReclaim});
  }
  Status status = Status::kOk;
  if (!fences.empty()) status = co_await op.port(server.index).fence(heads.id, fences);
  if (status != Status::kOk || server.witness.removed || world_.in_pool().size() == 1 || world_.calm())
    co_return;
  world_.scheduler.count("devices removed");
  world_.remove(server);
  count_copies();
  announce();
  co_await set_duty(op, server, Duty::kRemoved);
}

void Admin::judge_take(const Server& server) {
  if (is_draining(server) != true || world_.now() <= drains_.at(server.index).since + kTakesStop) return;
  world_.scheduler.fail("d{} has been drained for over a second, but served a take", raw(server.index));
}

std::optional<bool> Admin::is_draining(const Server& server) const {
  const auto drain = drains_.find(server.index);
  if (drain == drains_.end()) return false;
  if (drain->second.open > 0 || drains_lost_) return std::nullopt;
  return drain->second.draining;
}

bool Admin::grants(const Server& server) const {
  return !server.witness.removed && is_draining(server) == false;
}

}  // namespace tenure::sim
