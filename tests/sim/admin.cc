#include "admin.h"

#include <algorithm>

#include "describe.h"

namespace tenure::sim {
namespace {

// As on the command line, an error is an answer.
Task<> run_then(Scheduler& scheduler, Task<> work, Runtime::Callback then) {
  try {
    co_await work;
  } catch (const std::exception& error) {
    scheduler.trace("a command fails: {}", error.what());
  }
  scheduler.after(0s, std::move(then));
}

}  // namespace

Admin::Command::Command(World& world, Machine machine)
    : process(world.network, machine, "command"),
      op(process, world.sites, managers_key(world.root)),
      extent_operator(process, op, world.sites.size(), managers_key(world.root)) {}

Admin::Admin(World& world, const std::deque<ManagerHost>& managers)
    : world_(world), managers_(managers), machine_(world.new_machine()) {
  world.on_gain = [this](DeviceIndex device, Head head, Gain gain) { judge_gain(device, head, gain); };
  world.on_memory_lost = [this] { count_copies(); };
  world.on_take = [this](const Server& server) { judge_take(server); };
}

void Admin::run(const std::function<Task<>(Command&)>& body) {
  Command& command = commands_.emplace_back(world_, machine_);
  const auto exit = [this, pid = command.process.pid] {
    commands_.remove_if([pid](const Command& each) { return each.process.pid == pid; });
  };
  command.process.crash = exit;
  command.task = run_then(world_.scheduler, body(command), exit).in_background();
}

// A ban or a revocation ends whichever incarnations slip in while it spreads. A fence ends one.
void Admin::allow_fence(Head head, FenceCause cause) {
  world_.disturb(world_.now());
  if (cause == FenceCause::kOperator) return world_.alibis.ordered(head, cause, Time(), 1);
  world_.alibis.ordered(head, cause, world_.now() + control::Operator::kTimeout, world_.servers.size());
}

void Admin::fence(Head head) {
  world_.scheduler.trace("the operator fences head {}", raw(head));
  allow_fence(head, FenceCause::kOperator);
  run([&](Command& command) { return order_fence(command.op, head); });
}

Task<> Admin::order_fence(control::Operator& op, Head head) {
  std::vector<std::optional<Identity>> before;
  for (const Server& server : world_.servers) before.push_back(server.witness.live(head));
  const control::ChangeOutcome outcome = co_await op.fence(head);
  if (!outcome.complete()) co_return;
  world_.scheduler.count("commands completed");
  for (const std::optional<Identity>& agent : before) {
    if (!agent) continue;
    const Witness& witness = world_.servers[raw(agent->device_index)].witness;
    if (witness.removed || witness.is_fenced(*agent)) continue;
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

void Admin::revoke_keys(Head head, uint32_t below) {
  world_.scheduler.trace("the operator revokes head {}'s key", raw(head));
  allow_fence(head, FenceCause::kKeyRevoked);
  run([&](Command& command) { return decide(command.op, head, Topic::kKey, below); });
}

// A command that fails may still take effect, until a later one is complete.
Task<> Admin::decide(control::Operator& op, Head head, Topic topic, std::optional<BlockCount> limit) {
  Decision& decision = decisions_[{head, topic}];
  const bool first = decision.open++ == 0;
  const std::shared_ptr<int> running = decision.running;
  const bool alone = running.use_count() == 2;
  const uint64_t number = ++decision.commands;

  Task<control::ChangeOutcome> change = topic == Topic::kQuota ? op.set_quota(head, limit)
                                        : topic == Topic::kKey ? op.revoke_keys(head, limit.value_or(0))
                                        : limit                ? op.ban(head)
                                                               : op.unban(head);
  const control::ChangeOutcome outcome = co_await change;
  world_.scheduler.trace("the command on head {} is {}", raw(head),
                         outcome.complete() ? "complete" : outcome.shortfall());
  if (!outcome.complete() || number != decision.commands || !(first || (alone && quorum_is_whole())))
    co_return;

  world_.scheduler.count("commands completed");
  world_.disturb(world_.now());
  decision = {.limit = limit,
              .commands = number,
              .running = running,
              .outranks_others = !first || decision.outranks_others,
              .lost = decision.lost};
  for (const Server* server : world_.in_pool()) {
    decision.setting = std::max(decision.setting, setting_on(*server, head, topic));
    if (server->witness.live(head)) judge_gain(server->index, head, Gain::kIncarnation);
  }
  // No witness watches an older copy, and a setting of 0 would seem to survive every loss.
  if (decision.setting == 0) decision.setting = setting_on_disks(head, topic);
}

uint64_t Admin::setting_on_disks(Head head, Topic topic) const {
  uint64_t latest = 0;
  for (const ManagerHost& manager : managers_) {
    const auto found = manager.disk().heads.find(head);
    if (found == manager.disk().heads.end()) continue;
    const control::HeadPolicy& saved = found->second;
    latest = std::max(latest, std::array{saved.banned, saved.quota, saved.key_floor}[raw(topic)].bits());
  }
  return latest;
}

uint64_t Admin::setting_on(const Server& server, Head head, Topic topic) const {
  constexpr std::array kFields{offsetof(PolicyRecord, banned), offsetof(PolicyRecord, quota),
                               offsetof(PolicyRecord, key_floor)};
  return server.witness.value_at(server.layout.policy.at(raw(head)) + kFields[raw(topic)]);
}

bool Admin::quorum_is_whole() const {
  return 2 * std::ranges::count_if(managers_, &ManagerHost::disk_is_whole) >= std::ssize(managers_);
}

void Admin::count_copies() {
  const bool disks_whole = std::ranges::all_of(managers_, &ManagerHost::disk_is_whole);
  for (const auto& [device, drain] : drains_)
    drains_lost_ |= drain.open > 0 || (!disks_whole && world_.devices_changed);
  if (quorum_is_whole()) return;
  for (auto& [subject, decision] : decisions_) {
    const Head head = subject.first;
    const Topic topic = subject.second;
    const uint64_t setting = decision.setting;
    const bool on_a_disk = setting_on_disks(head, topic) >= setting;
    const bool on_every_device = std::ranges::all_of(
        world_.in_pool(), [&](const Server* server) { return setting_on(*server, head, topic) >= setting; });
    decision.lost |= decision.open > 0 || decision.outranks_others || (!on_a_disk && !on_every_device);
  }
}

bool Admin::unrestricted(Head head) const {
  return std::ranges::all_of(decisions_, [head](const auto& each) {
    return each.first.first != head || each.first.second == Topic::kKey ||
           (each.second.sure() && !each.second.limit);
  });
}

std::optional<BlockCount> Admin::sure_quota(Head head) const {
  std::optional<BlockCount> quota;
  for (const auto& [subject, decision] : decisions_) {
    if (subject.first != head || subject.second == Topic::kKey) continue;
    if (!decision.sure() || (subject.second == Topic::kBan && decision.limit)) return std::nullopt;
    if (subject.second == Topic::kQuota) quota = decision.limit;
  }
  return quota;
}

// Lowering a quota takes nothing away, so the total is judged only when it grows.
void Admin::judge_gain(DeviceIndex device, Head head, Gain gain) {
  const Server& server = world_.servers[raw(device)];
  if (server.witness.removed) return;
  if ((gain == Gain::kFreeBlock || gain == Gain::kRenewal) && is_draining(server) == true) {
    return world_.scheduler.fail("d{} is drained, but granted a block to head {}", raw(device), raw(head));
  }
  for (const auto& [subject, decision] : decisions_) {
    if (subject.first != head || !decision.sure() || !decision.limit) continue;
    if (subject.second == Topic::kBan) {
      return world_.scheduler.fail("head {} is banned, but is live on d{}", raw(head), raw(device));
    }
    if (subject.second == Topic::kKey) {
      if (server.witness.live(head).value_or(Identity()).key_generation >= *decision.limit) {
        continue;
      }
      return world_.scheduler.fail("head {}'s key is revoked, but is live on d{}", raw(head), raw(device));
    }
    const BlockCount blocks = world_.blocks_of(head);
    if ((gain == Gain::kFreeBlock || gain == Gain::kGift) && blocks > *decision.limit) {
      world_.scheduler.fail("head {} grew to {} blocks, past its quota of {}", raw(head), blocks,
                            *decision.limit);
    }
  }
}

}  // namespace tenure::sim
