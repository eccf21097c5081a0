#include "host.h"

namespace tenure::sim {
namespace {

constexpr Duration kSocketDelay = 50us;  // fixed, so that messages keep their order
constexpr Duration kJoinRetry = 100ms;

}  // namespace

Host::Daemon::Daemon(Host& host)
    : process(host.world_.network, host.machine, fmt::format("agent{}", raw(host.head))) {
  process.beats_for = host.head;
  process.crash = [&host] { host.kill_agent(host.world_.end_of(host.world_.outage())); };
}

Host::Host(World& world, Head of, uint32_t generation)
    : head(of), key_generation(generation), machine(world.new_machine()), world_(world) {}

void Host::while_on(Time when, std::function<void()> event) {
  world_.scheduler.at(when, [this, boot = boots_, event = std::move(event)] {
    if (boot == boots_) event();
  });
}

void Host::boot() {
  on_ = true;
  world_.alibis.booted(head);
  start_agent();
  for (uint64_t left = world_.chance.between(1, 3); left > 0; --left) start_worker();
}

void Host::clone(const Host& original) {
  on_ = true;
  saved_ = original.saved_;
  parts_ = original.parts_;
  for (const auto& [use, user] : original.users_) {
    User& copy = start_worker(use);
    world_.network.clone(user->process, copy.process);
    if (!user->grant().devices.empty()) copy.take(with_testimonies(user->grant()));
  }
  start_agent();
  world_.network.clone(original.daemon_->process, daemon_->process);
  start_worker();
}

void Host::power_off(std::optional<Time> boot_at) {
  world_.scheduler.trace("host {} loses power", raw(head));
  on_ = false;
  ++boots_;
  daemon_.reset();
  stand_ins_.clear();
  users_.clear();
  saved_ = {};
  older_.clear();
  parts_.clear();
  testimonies_ = {};
  world_.alibis.impair(head, std::nullopt, boot_at.value_or(Time::max()));
  if (boot_at) while_on(*boot_at, [this] { boot(); });
}

void Host::start_agent() {
  const agent::AgentOptions options{head, key_generation, head_key(world_.root, head, key_generation),
                                    world_.heads, world_.sites};
  bool caught_up = false;
  for (const auto& [use, part] : parts_) {
    if (lives(use)) saved_.merge(part);
    caught_up |= lives(use);
  }
  // With no worker's file to go by, the agent may attach anew, or wait until its own incarnation is fenced.
  if (std::exchange(restored_, false) && !caught_up) {
    world_.alibis.booted(head);
    world_.alibis.impair(head, std::nullopt, world_.now() + 1min);
  }
  world_.alibis.agent_started(head);
  Daemon& daemon = daemon_.emplace(*this);
  daemon.agent.emplace(daemon.process, options, static_cast<AgentEnvironment&>(*this), saved_);
  for (const auto& [use, user] : users_) join(use);
}

void Host::kill_agent(Time restart_at) {
  if (!daemon_) return;
  daemon_.reset();
  world_.alibis.impair(head, std::nullopt, restart_at);
  while_on(restart_at, [this] { start_agent(); });
}

void Host::restore_old_state(Time restart_at) {
  if (!daemon_ || older_.empty()) return;
  kill_agent(restart_at);
  saved_ = world_.chance.pick(older_);
  restored_ = true;
}

void Host::stop_agent(Duration downtime) {
  terminate([this, downtime] { kill_agent(world_.end_of(downtime)); });
}

void Host::shut_down() {
  terminate([this] { power_off(std::nullopt); });
}

void Host::terminate(const std::function<void()>& then) {
  if (!daemon_) return;
  daemon_->process.post(0s, [this, then] {
    if (!daemon_->stopping.running()) daemon_->stopping = stop(then).in_background();
  });
}

Task<> Host::stop(std::function<void()> then) {
  const Time began = world_.now();
  co_await daemon_->agent->stop();
  world_.alibis.impair(head, std::nullopt, world_.now() + (world_.now() - began));
  while_on(world_.now(), then);
}

void Host::start_worker() {
  const agent::Use use{world_.chance.bits() | 1};
  start_worker(use);
  join(use);
}

User& Host::start_worker(agent::Use use) {
  users_[use] = std::make_unique<User>(world_, machine, head);
  stand_ins_.try_emplace(use, users_[use]->process);
  users_[use]->process.crash = [this, use] { kill_worker(use); };
  return *users_[use];
}

// The worker connects, and then the agent takes it in. Either may be paused or dead by then.
void Host::join(agent::Use use) {
  if (!lives(use)) return;
  users_.at(use)->process.post(world_.chance.spread(10us, kJoinRetry), [this, use] {
    if (!daemon_) return;
    daemon_->process.post(kSocketDelay, [this, use] {
      if (!lives(use) || !daemon_->connected.insert(use).second) return;
      if (daemon_->agent->join({use, "user", "1"}) == agent::Agent::Admission::kJoined) return;
      daemon_->connected.erase(use);
      while_on(world_.now() + kJoinRetry, [this, use] { join(use); });
    });
  });
}

void Host::kill_worker(agent::Use use) {
  stand_ins_.erase(use);
  if (users_.erase(use) == 0) return;
  // The agent sees the socket close, unless a child of the worker keeps it open.
  if (daemon_ && world_.chance.one_in(2)) {
    daemon_->process.post(kSocketDelay, [this] { daemon_->agent->check_workers(); });
  }
  if (!world_.calm()) while_on(world_.end_of(world_.chance.spread(100us, 1s)), [this] { start_worker(); });
}

void Host::close_worker(agent::Use use) {
  User& user = *users_.at(use);
  user.process.post(0s, [this, use, &user] {
    user.close([this, use] { while_on(world_.now(), [this, use] { kill_worker(use); }); });
  });
}

void Host::reconfigure(Duration delay) {
  if (daemon_) daemon_->process.post(delay, [this] { daemon_->agent->extend(world_.sites, world_.heads); });
}

void Host::fail_saves_until(Time end) {
  saves_fail_until_ = end;
  world_.alibis.impair(head, std::nullopt, end);  // an agent that cannot save does not attach
}

bool Host::save(const agent::State& state) {
  if (world_.now() < saves_fail_until_) return false;
  older_.push_back(std::exchange(saved_, state));
  for (const auto& [slot, member] : state.members) parts_[member.use] = state.part_of(slot);
  return true;
}

Grant Host::with_testimonies(Grant grant) {
  std::shared_ptr<Testimonies>& file = testimonies_[raw(grant.slot)];
  if (!file) file = std::make_shared<Testimonies>();
  grant.testimonies = file;
  return grant;
}

void Host::grant(agent::Use use, const Grant& grant) {
  if (!lives(use) || !daemon_->connected.contains(use)) return;
  User& user = *users_.at(use);
  user.process.post(kSocketDelay, [this, use, &user, grant = with_testimonies(grant)] {
    stand_ins_.at(use).update(grant);
    user.take(grant);
  });
}

void Host::ping(agent::Use use) {
  if (!lives(use)) return;
  users_.at(use)->process.post(kSocketDelay, [this, use] {
    if (daemon_) daemon_->process.post(kSocketDelay, [this, use] { daemon_->agent->hear_from(use); });
  });
}

void Host::ring(DeviceIndex device) {
  for (const auto& [use, user] : users_) {
    if (daemon_->connected.contains(use)) {
      user->process.post(kSocketDelay, [&to = *user, device] { to.ring(device); });
    }
  }
}

void Host::report(const std::string& event) {
  world_.scheduler.trace("agent{} says: {}", raw(head), event);
  const bool waits =
      event.ends_with(explain(Status::kNotReady)) || event.ends_with(explain(Status::kHeadTaken));
  for (const Server& server : world_.servers) {
    if (!event.starts_with(fmt::format("device {}:", raw(server.index)))) continue;
    // It must not end the wait of another machine with this head.
    if (std::exchange(waits_[server.index], waits) || waits)
      world_.alibis.set_waiting(server.info().id, head, waits);
  }
}

}  // namespace tenure::sim
