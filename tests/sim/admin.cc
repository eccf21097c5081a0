#include "admin.h"

#include <algorithm>

#include "describe.h"

namespace tenure::sim {

Admin::Command::Command(World& world, Machine machine)
    : process(world.network, machine, "command"),
      op(process, world.sites, managers_key(world.root)),
      desk(process, op, world.sites.size(), managers_key(world.root)) {}

Admin::Admin(World& world, const std::deque<ManagerHost>& managers)
    : world_(world), managers_(managers), machine_(world.new_machine()) {
  for (Server& server : world.servers) {
    server.witness.on_gain = [this, &server](Head head, bool grew) { judge_gain(server.index, head, grew); };
  }
}

void Admin::run(const std::function<Task<>(Command&)>& body) {
  Command& command = commands_.emplace_back(world_, machine_);
  const auto exit = [this, pid = command.process.pid] {
    commands_.remove_if([pid](const Command& each) { return each.process.pid == pid; });
  };
  command.process.crash = exit;
  command.task = [](Task<> work, Scheduler& scheduler, Runtime::Callback then) -> Task<> {
    co_await work;
    scheduler.after(0s, std::move(then));
  }(body(command), world_.scheduler, exit)
                                                                                      .in_background();
}

void Admin::allow_fence(Head head, FenceCause cause) {
  world_.alibis.ordered(head, cause, world_.now() + control::Operator::kTimeout);
}

void Admin::fence(Head head) {
  world_.scheduler.trace("the operator fences head {}", raw(head));
  allow_fence(head, FenceCause::kOperator);
  run([&](Command& command) { return order_fence(command.op, head); });
}

Task<> Admin::order_fence(control::Operator& op, Head head) {
  std::vector<std::optional<Identity>> before;
  for (const Server& server : world_.servers) before.push_back(server.witness.live(head));
  const control::Outcome outcome = co_await op.fence(head);
  if (!outcome.complete()) co_return;
  world_.scheduler.count("commands completed");
  for (const std::optional<Identity>& agent : before) {
    if (!agent || world_.servers[raw(agent->device_index)].witness.is_fenced(*agent)) continue;
    world_.scheduler.fail("a fence was reported complete, but {} lives on d{}", describe(*agent),
                          raw(agent->device_index));
  }
}

void Admin::ban(Head head, bool banned) {
  world_.scheduler.trace("the operator {} head {}", banned ? "bans" : "unbans", raw(head));
  if (banned) allow_fence(head, FenceCause::kBan);
  run([&](Command& command) {
    return decide(command.op, head, Topic::kBan, banned ? std::optional(0UL) : std::nullopt);
  });
}

void Admin::set_quota(Head head, std::optional<BlockCount> blocks) {
  world_.scheduler.trace("the operator limits head {} to {}", raw(head),
                         blocks ? std::to_string(*blocks) : "nothing");
  run([&](Command& command) { return decide(command.op, head, Topic::kQuota, blocks); });
}

// A command that fails may still take effect at any later time, so it leaves its topic in doubt for good.
Task<> Admin::decide(control::Operator& op, Head head, Topic topic, std::optional<BlockCount> limit) {
  Decision& decision = decisions_[{head, topic}];
  const bool first = decision.open++ == 0;
  const uint64_t number = ++decision.commands;

  Task<control::Outcome> change = topic == Topic::kQuota ? op.set_quota(head, limit)
                                  : limit                ? op.ban(head)
                                                         : op.unban(head);
  const control::Outcome outcome = co_await change;
  world_.scheduler.trace("the command on head {} is {}", raw(head),
                         outcome.complete() ? "complete" : outcome.shortfall());
  if (!outcome.complete() || !first || number != decision.commands) co_return;

  world_.scheduler.count("commands completed");
  decision = {.limit = limit, .commands = number, .lost = decision.lost};
  for (const Server& server : world_.servers) {
    decision.setting = std::max(decision.setting, setting_on(server, head, topic));
    if (topic == Topic::kBan && limit && server.witness.live(head)) judge_gain(server.index, head, false);
  }
}

uint64_t Admin::setting_on(const Server& server, Head head, Topic topic) const {
  const size_t field = topic == Topic::kBan ? offsetof(PolicyRecord, banned) : offsetof(PolicyRecord, quota);
  return server.witness.value_at(server.layout.policy.at(raw(head)) + field);
}

void Admin::count_copies() {
  for (auto& [subject, decision] : decisions_) {
    const Head head = subject.first;
    const Topic topic = subject.second;
    const uint64_t setting = decision.setting;
    const bool on_a_disk = std::ranges::any_of(managers_, [&](const ManagerHost& manager) {
      const auto found = manager.disk().heads.find(head);
      if (found == manager.disk().heads.end()) return false;
      return (topic == Topic::kBan ? found->second.banned : found->second.quota).bits() >= setting;
    });
    const bool on_every_device = std::ranges::all_of(
        world_.servers, [&](const Server& server) { return setting_on(server, head, topic) >= setting; });
    decision.lost |= decision.open > 0 || (!on_a_disk && !on_every_device);
  }
}

bool Admin::unrestricted(Head head) const {
  return std::ranges::all_of(decisions_, [head](const auto& each) {
    return each.first.first != head || (each.second.sure() && !each.second.limit);
  });
}

// Lowering a quota takes nothing away, so only the devices where the head has grown since then count.
void Admin::judge_gain(DeviceIndex device, Head head, bool grew) {
  for (auto& [subject, decision] : decisions_) {
    if (subject.first != head || !decision.sure() || !decision.limit) continue;
    if (subject.second == Topic::kBan) {
      return world_.scheduler.fail("head {} is banned, but is live on d{}", raw(head), raw(device));
    }
    if (grew) decision.grown.insert(device);
    BlockCount blocks = 0;
    for (const DeviceIndex each : decision.grown) blocks += world_.servers[raw(each)].witness.blocks_of(head);
    if (blocks > *decision.limit) {
      world_.scheduler.fail("head {} grew to {} blocks, past its quota of {}", raw(head), blocks,
                            *decision.limit);
    }
  }
}

}  // namespace tenure::sim
