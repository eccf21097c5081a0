#include "faults.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr uint64_t kBothWays = 3;
}  // namespace

Faults::Faults(World& world, Cast& cast) : world_(world), cast_(cast), chance_(world.chance) {
  world.network.on_arrival = [this](Connection& connection, Message& request) {
    on_arrival(connection, request);
  };
}

template <typename Fault>
std::vector<Fault> Faults::some_of(std::vector<Fault> all) {
  const uint64_t odds = chance_.between(1, 4);
  std::erase_if(all, [&](const Fault&) { return !chance_.one_in(odds); });
  return all;
}

void Faults::announce(std::string_view name) {
  world_.scheduler.trace("FAULT {}", name);
  world_.scheduler.count(name);
  world_.disturb(world_.now());
}

void Faults::storm() {
  for (const std::vector<Blow>& group : {process_blows(), network_blows(), pool_blows()}) {
    std::ranges::copy(some_of(group), std::back_inserter(blows_));
  }
  if (kIncarnationBits < 5 && chance_.one_in(4))
    blows_.push_back({"fault: host outruns its sweeps", [this] { outrun_sweeps(); }});
  ambushes_ = some_of(ambushes());
  gap_ = chance_.spread(200ms, 3s);
  odds_ = chance_.spread(2, 32);
  if (!blows_.empty()) strike_later();
}

// Faults come in clusters, so that one meets the recovery from another.
void Faults::strike_later() {
  world_.scheduler.after(chance_.one_in(3) ? chance_.spread(50us, 100ms) : chance_.up_to(gap_), [this] {
    if (world_.calm()) return;
    const Blow& blow = chance_.pick(blows_);
    announce(blow.name);
    blow.strike();
    strike_later();
  });
}

std::vector<Faults::Blow> Faults::process_blows() {
  return {
      {"fault: worker killed", [this] { with_any_worker(&Host::kill_worker); }},
      {"fault: worker closed", [this] { with_any_worker(&Host::close_worker); }},
      {"fault: agent killed", [this] { any_host().kill_agent(outage_end()); }},
      {"fault: agent stopped", [this] { any_host().stop_agent(world_.outage()); }},
      {"fault: agent's state file older", [this] { any_host().restore_old_state(outage_end()); }},
      {"fault: host rebooted", [this] { reboot(any_host()); }},
      {"fault: all hosts rebooted",
       [this] { std::ranges::for_each(cast_.hosts, [&](Host& host) { reboot(host); }); }},
      {"fault: manager killed", [this] { chance_.pick(cast_.managers).kill(outage_end()); }},
      {"fault: process paused",
       [this] {
         if (!world_.network.processes().empty()) {
           pause(*chance_.pick(world_.network.processes()), outage_end());
         }
       }},
      {"fault: host paused",
       [this] {
         const Machine machine = any_host().machine;
         const Time end = outage_end();
         for (Process* process : world_.network.processes()) {
           if (process->machine == machine) pause(*process, end);
         }
       }},
      {"fault: run folder unwritable", [this] { any_host().fail_saves_until(outage_end()); }},
      {"fault: second agent for a head",
       [this] {
         if (cast_.hosts.size() > world_.heads) return;
         const Head head = world_.any_head();
         world_.alibis.doubled(head, false);
         cast_.hosts.emplace_back(world_, head).boot();
       }},
      {"fault: host cloned with its memory",
       [this] {
         const Host& original = any_host();
         if (cast_.hosts.size() > world_.heads || !original.has_agent()) return;
         world_.alibis.doubled(original.head, true);
         cast_.hosts.emplace_back(world_, original.head).clone(original);
       }},
  };
}

std::vector<Faults::Blow> Faults::network_blows() {
  const auto any_machine = [this] {
    const std::vector<Process*>& processes = world_.network.processes();
    return processes.empty() ? Machine{} : chance_.pick(processes)->machine;
  };
  return {
      {"fault: link cut one way or both",
       [=, this] {
         const Machine machine = any_machine();
         const DeviceIndex device = any_server().index;
         const uint64_t ways = chance_.between(1, kBothWays);
         cut(machine, device, ways, outage_end());
       }},
      {"fault: link slowed",
       [=, this] {
         const Machine machine = any_machine();
         const DeviceIndex device = any_server().index;
         Route& route = world_.network.route(machine, device);
         route.slow_until = outage_end();
         route.slowness = chance_.spread(1ms, 500ms);
         const Host* host = host_of(machine);
         if (host != nullptr && route.slowness > 50ms) {
           world_.alibis.impair(host->head, device, route.slow_until + route.slowness);
         }
       }},
      {"fault: connection reset",
       [this] {
         if (!world_.network.connections().empty()) reset(*chance_.pick(world_.network.connections()));
       }},
  };
}

std::vector<Faults::Blow> Faults::pool_blows() {
  const auto kill = [this](bool wipe) { world_.kill(any_server(), outage_end(), wipe); };
  return {
      {"fault: device killed", [=] { kill(false); }},
      {"fault: device wiped", [=] { kill(true); }},
      {"fault: device copied or rolled back",
       [this] {
         Server& server = any_server();
         if (!server.running() || server.is_older_copy()) return;
         if (!server.has_copy()) return server.take_copy();
         world_.roll_back(server, outage_end(), false);
       }},
      {"fault: device paused",
       [this] {
         Server& server = any_server();
         if (server.running()) server.pause_until(outage_end());
       }},
      {"fault: manager's disk old or empty",
       [this] {
         chance_.pick(cast_.managers).lose_disk(outage_end());
         cast_.admin.count_copies();
       }},
      {"fault: manager's disk unwritable",
       [this] { chance_.pick(cast_.managers).fail_saves_until(outage_end()); }},
      {"fault: device added", [this] { add_device(); }},
      {"fault: device's budget changed",
       [this] {
         Server& server = any_server();
         world_.set_capacity(server, chance_.between(1, server.site.blocks));
       }},
      {"fault: device drained or undrained",
       [this] {
         Server& server = any_server();
         cast_.admin.drain(server, cast_.admin.grants(server) || chance_.one_in(4));
       }},
      {"fault: device removed",
       [this] {
         if (world_.in_pool().size() > 1) cast_.admin.remove(any_server(), [this] { reconfigure(); });
       }},
      {"fault: host replaced, its key revoked",
       [this] {
         if (cast_.hosts.size() > world_.heads) return;
         Host& successor = cast_.hosts.emplace_back(world_, world_.any_head(), 1);
         world_.alibis.doubled(successor.head, false);
         successor.power_off(outage_end());
         cast_.admin.revoke_keys(successor.head, successor.key_generation);
       }},
      {"fault: garbage hints", [this] { scribble_on_hints(any_server()); }},
      {"fault: operator's fence", [this] { cast_.admin.fence(world_.any_head()); }},
      {"fault: ban or unban",
       [this] {
         const Head head = world_.any_head();
         cast_.admin.ban(head, cast_.admin.unrestricted(head) || chance_.one_in(4));
       }},
      {"fault: quota",
       [this] {
         const Head head = world_.any_head();
         cast_.admin.set_quota(
             head, chance_.one_in(3) ? std::nullopt : std::optional(chance_.spread(1, world_.blocks) - 1));
       }},
  };
}

void Faults::rolling_restart() {
  world_.alibis.accept_none();
  world_.scheduler.after(1s + chance_.up_to(1s), [this] {
    if (world_.calm()) return;
    announce("fault: one daemon restarted or stalled");
    const Duration outage = world_.outage();
    const Time end = world_.end_of(outage);
    const std::array<std::function<void()>, 8> restarts = {
        [&] { any_host().restore_old_state(world_.end_of(std::min<Duration>(outage, 1s))); },
        [&] {
          chance_.one_in(2) ? any_server().pause_until(end) : world_.kill(any_server(), end, false);
          any_host().stop_agent(outage + 5s);
        },
        [&] { any_host().kill_agent(world_.end_of(std::min<Duration>(outage, 1s))); },
        [&] { any_host().stop_agent(outage); },
        [&] { chance_.pick(cast_.managers).kill(end); },
        [&] { world_.kill(any_server(), end, false); },
        [&] { any_server().pause_until(end); },
        [&] {
          Process& process = *chance_.pick(world_.network.processes());
          if (!process.beats_for) process.pause_until(end);
        },
    };
    chance_.pick(restarts)();
    world_.scheduler.at(end, [this] { rolling_restart(); });
  });
}

void Faults::flap(Duration period) {
  if (world_.calm()) return;
  announce("fault: all hosts rebooted, with no manager");
  for (ManagerHost& manager : cast_.managers) manager.kill(world_.calm_at);
  for (Host& host : cast_.hosts) host.power_off(world_.now());
  world_.scheduler.after(period, [this, period] { flap(period); });
}

void Faults::stall_most() {
  if (world_.calm()) return;
  announce("fault: most hosts stalled, and one dead");
  if (cast_.hosts.front().on()) cast_.hosts.front().power_off(world_.calm_at);
  for (Process* process : world_.network.processes()) {
    if (process->beats_for) pause(*process, world_.end_of(2s));
  }
  world_.scheduler.after(2500ms, [this] { stall_most(); });
}

void Faults::blackout() {
  world_.alibis.accept_none();
  world_.scheduler.after(1s + chance_.up_to(1s), [this] {
    announce("fault: all hosts cut off");
    for (const Host& host : cast_.hosts) {
      for (const Server& server : world_.servers) {
        cut(host.machine, server.index, kBothWays, world_.end_of(10s));
      }
    }
  });
}

Host* Faults::host_of(Machine machine) {
  const auto found = std::ranges::find(cast_.hosts, machine, &Host::machine);
  return found == cast_.hosts.end() ? nullptr : &*found;
}

void Faults::with_any_worker(void (Host::*action)(agent::Use)) {
  Host& host = any_host();
  if (!host.users().empty()) (host.*action)(chance_.pick(host.users()).first);
}

void Faults::pause(Process& process, Time end) {
  world_.scheduler.trace("{} is paused for {} ms", process.name, (end - world_.now()) / 1ms);
  process.pause_until(end + chance_.up_to(100us));  // so that its timers race the replies that wait for it
  if (process.beats_for) world_.alibis.impair(*process.beats_for, std::nullopt, end);
}

// It reboots so quickly that its incarnation's bits come round while its blocks still stand.
void Faults::outrun_sweeps() {
  const Time end = outage_end();
  for (ManagerHost& manager : cast_.managers) manager.kill(end);
  Host& host = any_host();
  const Duration period = chance_.spread(200us, 1ms);
  for (int boot = 0; boot < 8; ++boot) {
    world_.scheduler.after(boot * period, [this, &host] {
      if (host.on() && !world_.calm()) host.power_off(world_.now());
    });
  }
}

void Faults::reboot(Host& host) { host.power_off(outage_end()); }

void Faults::cut(Machine machine, DeviceIndex device, uint64_t ways, Time end) {
  world_.scheduler.trace("machine {} is cut from d{} ({}) for {} ms", raw(machine), raw(device), ways,
                         (end - world_.now()) / 1ms);
  for (const Way way : {Way::kUp, Way::kDown}) {
    Time& until = world_.network.route(machine, device).cut_until[raw(way)];
    if ((ways >> raw(way) & 1) != 0) until = std::max(until, end);
  }
  if (const Host* host = host_of(machine)) world_.alibis.impair(host->head, device, end);
}

void Faults::add_device() {
  if (world_.servers.size() == world_.most_devices) return;
  world_.add_device();
  world_.devices_changed = true;
  cast_.admin.count_copies();
  reconfigure();
}

void Faults::reconfigure() {
  for (Host& host : cast_.hosts) host.reconfigure(outage_end() - world_.now());
  for (ManagerHost& manager : cast_.managers) manager.reconfigure(outage_end() - world_.now());
}

void Faults::scribble_on_hints(Server& server) {
  if (!server.running() || server.is_older_copy()) return;
  const auto store = [&](Address address, uint64_t value) {
    const struct {
      Range range;
      uint64_t value;
    } request{{address, sizeof value}, value};
    server.call(Op::kStore, bytes_of(request));
  };
  const std::vector<Home> homes = server.load(server.layout.homes, server.layout.segments());
  for (uint32_t segment = 0; segment < homes.size(); ++segment) {
    // Noise in the low bits alone leaves a hint that stands.
    const uint64_t noise = chance_.bits();
    store(server.layout.homes.at(segment), homes[segment].bits() ^ (noise >> chance_.below(64)));
  }
  const std::vector<Mark> marks = server.load(server.layout.marks, server.layout.marks.count);
  for (uint32_t group = 0; group < marks.size(); group += 1 + chance_.below(8)) {
    const auto mark = std::bit_cast<uint64_t>(marks[group]);
    const Cas noise{server.layout.marks.at(group), mark, mark ^ (chance_.bits() >> chance_.below(64))};
    server.call(Op::kCas, bytes_of(noise));
  }
  store(server.layout.header.start + offsetof(ControlHeader, wanted), chance_.spread(1, UINT64_MAX / 2));
}

}  // namespace tenure::sim
