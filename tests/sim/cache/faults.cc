#include "faults.h"

#include <regex>

namespace tenure::sim {
namespace {

constexpr Duration kLongestSilence = 1200ms;  // two in a row get no host fenced
constexpr Duration kLongestStall = 5s;
constexpr Duration kUnnoticed = 20ms;  // a few such stalls in a row outlast no call's patience
constexpr Duration kRejoining = 4s;    // a host that has lost its blocks waits for their sweep

std::string text_of(Head head) { return std::to_string(raw(head)); }

}  // namespace

Faults::Faults(Cluster& cluster, Ledger& ledger)
    : cluster_(cluster), ledger_(ledger), scheduler_(cluster.site.scheduler), chance_(scheduler_.chance) {
  for (Host& host : cluster.hosts) {
    // It gives up if it cannot join, and has no values to wait for.
    host.keeper.on_failure = [this, &host] {
      if (ledger_.calm_at() < scheduler_.now())
        scheduler_.fail("crashed: {} ended by itself", host.keeper.name());
      end(ledger_.note(kOutage, host.head), kRecovery);
    };
  }
}

const std::map<std::string, Faults::Strike>& Faults::kinds() {
  static const std::map<std::string, Strike> kKinds{{"stall-user", &Faults::stall_user},
                                                    {"kill-user", &Faults::kill_user},
                                                    {"stall-keeper", &Faults::stall_keeper},
                                                    {"restart-keeper", &Faults::restart_keeper},
                                                    {"kill-keeper", &Faults::kill_keeper},
                                                    {"restart-agent", &Faults::restart_agent},
                                                    {"stall-device", &Faults::stall_device},
                                                    {"restart-device", &Faults::restart_device},
                                                    {"upset-manager", &Faults::upset_manager},
                                                    {"cut-off", &Faults::cut_off},
                                                    {"fence", &Faults::fence},
                                                    {"lose-power", &Faults::lose_power},
                                                    {"wipe-device", &Faults::wipe_device},
                                                    {"drain-device", &Faults::drain_device},
                                                    {"drain-host", &Faults::drain_host},
                                                    {"leave", &Faults::leave}};
  return kKinds;
}

void Faults::end(Ledger::Event& event, Duration after) { event.ended = scheduler_.now() + after + kRecovery; }

void Faults::catch_out(Service& service, const Then& then) {
  if (!service.is_up()) return;
  if (chance_.one_in(4)) return then();
  service.program()->ambush(chance_.spread(1, 4096), [this, storm = storm_, &service, then] {
    if (storm == storm_ && service.is_up()) then();
  });
}

void Faults::stall(Service& service, unsigned excuses, std::optional<Head> host, const Service* user) {
  catch_out(service, [=, this, &service] {
    const Duration length = chance_.spread(1ms, kLongestStall);
    const bool is_whole = chance_.one_in(2);
    scheduler_.trace("{}{} stalls for {:.3f} s", is_whole ? "" : "a thread of ", service.name(),
                     in_seconds(length));
    scheduler_.count(is_whole ? "stalls of a process" : "stalls of a thread");
    is_whole ? service.program()->pause_until(scheduler_.now() + length)
             : service.program()->stall_thread(length);
    Ledger::Event& event = ledger_.note(length < kUnnoticed ? 0 : excuses, host);
    event.user = user;
    end(event, length);
  });
}

void Faults::restart(Service& service, unsigned excuses, std::optional<Head> host, bool kills) {
  catch_out(service, [=, this, &service] {
    scheduler_.count("restarts of a daemon");
    Ledger::Event& event = ledger_.note(excuses, host);
    const auto start_again = [=, this, &service, &event] {
      const Duration away = chance_.spread(1ms, kLongestSilence);
      if (!host || cluster_.hosts[raw(*host)].is_on) service.start_after(away);
      end(event, away);
    };
    if (!kills) return service.stop(start_again);
    service.kill();
    start_again();
  });
}

void Faults::stall_user() {
  User& user = chance_.pick(any_host().users);
  stall(user, kOutage, user.head, &user);
}

void Faults::stall_keeper() {
  Host& host = any_host();
  stall(host.keeper, kFailedSets | kFailedShared, host.head);
}

void Faults::restart_keeper() {
  Host& host = any_host();
  restart(host.keeper, kOutage, host.head, false);
}

void Faults::restart_agent() {
  Host& host = any_host();
  restart(host.agent, 0, host.head, chance_.one_in(2));
}

void Faults::stall_device() { stall(chance_.pick(cluster_.devices), kOutage, {}); }

void Faults::restart_device() {
  Service& device = chance_.pick(cluster_.devices);
  restart(device, kOutage, {}, chance_.one_in(2));
}

void Faults::upset_manager() {
  Service& manager = chance_.pick(cluster_.managers);
  chance_.one_in(2) ? stall(manager, 0, {}) : restart(manager, 0, {}, chance_.one_in(2));
}

// It excuses nothing: other users notice nothing.
void Faults::kill_user() {
  User& user = chance_.pick(any_host().users);
  catch_out(user, [this, &user] {
    scheduler_.count("kills of a user");
    user.kill();
    user.start_after(chance_.spread(1ms, 500ms));
  });
}

void Faults::kill_keeper() {
  Host& host = any_host();
  catch_out(host.keeper, [this, &host] {
    scheduler_.count("kills of a keeper");
    const Duration away = chance_.spread(1ms, 2s);
    host.keeper.kill();
    host.keeper.start_after(away);
    end(ledger_.note(kLoss, host.head), away);
    on_new_index(host);
  });
}

void Faults::cut_off() {
  const Head head = any_host().head;
  if (cluster_.cuts.host(head).exchange(true)) return;
  const Duration length = chance_.spread(10ms, kLongestSilence);
  scheduler_.trace("host {} is cut off for {:.3f} s", raw(head), in_seconds(length));
  scheduler_.count("hosts cut off");
  scheduler_.after(length, [this, head] { cluster_.cuts.host(head) = false; });
  end(ledger_.note(kOutage, head), length);
}

void Faults::fence() {
  const Head head = any_host().head;
  scheduler_.count("fences");
  Ledger::Event& event = ledger_.note(kLoss, head);
  cluster_.run({"fence", text_of(head)},
               [this, &event](int /*code*/, const std::string& /*output*/) { end(event, kRejoining); });
}

void Faults::lose_power() {
  Host& host = any_host();
  if (!host.is_on || leaving_.contains(host.head)) return;
  scheduler_.trace("host {} loses power", raw(host.head));
  scheduler_.count("hosts that lost power");
  const Duration away = chance_.spread(100ms, kLongestStall);
  host.power_off();
  scheduler_.after(away, [&host] { host.boot(); });
  end(ledger_.note(kLoss, host.head), away + kRejoining);
  on_new_index(host);
}

void Faults::wipe_device() {
  const auto index = static_cast<unsigned>(chance_.below(cluster_.devices.size()));
  Service& device = cluster_.devices[index];
  if (!device.is_up()) return;
  scheduler_.trace("{} loses its memory", device.name());
  scheduler_.count("devices that lost their memory");
  const Duration away = chance_.spread(10ms, 2s);
  device.kill();
  std::filesystem::remove(cluster_.memory_of(index));
  device.start_after(away);
  end(ledger_.note(kLoss, {}), away + kRejoining);
}

void Faults::drain_device() {
  if (cluster_.devices.size() == 1 || std::exchange(drains_device_, true)) return;
  scheduler_.count("drains of a device");
  const std::string index = std::to_string(chance_.below(cluster_.devices.size()));
  Ledger::Event& event = ledger_.note(0, {});
  cluster_.run({"device", "drain", index, "--json"}, [=, this, &event](int code, const std::string& report) {
    judge_drain(event, code, report);
    insist({"device", "undrain", index}, [this, &event] {
      drains_device_ = false;
      end(event);
    });
  });
}

void Faults::drain_host() {
  Host& host = any_host();
  const std::string head = text_of(host.head);
  pass_on(host, {"host", "drain", head, "--json"}, {"quota", head, "none"});
}

// Alone, or with any number of the others.
void Faults::leave() {
  for (uint64_t left = chance_.one_in(2) ? 1 : chance_.between(2, 2 * cluster_.hosts.size()); left > 0;
       --left) {
    Host& host = any_host();
    const std::string head = text_of(host.head);
    pass_on(host, {"cache", "leave", "--head", head, "--json"}, {"cache", "stay", "--head", head});
  }
}

void Faults::pass_on(Host& host, const Arguments& command, const Arguments& undoing) {
  if (!host.is_on || !leaving_.insert(host.head).second) return;
  scheduler_.count(leaving_.size() > 1 ? "drains and leaves that overlap another" : "lone drains and leaves");
  Ledger::Event& event = ledger_.note(kFailedSets | kUnsureErases | kLostPrivate | kMovedShared, host.head);
  cluster_.run(
      command,
      [=, this, &host, &event](int code, const std::string& report) {
        judge_drain(event, code, report);
        const auto come_back = [=, this, &host, &event] {
          insist(undoing, [this, &host, &event] {
            leaving_.erase(host.head);
            end(event, kRejoining);
          });
        };
        code == 0 && chance_.one_in(2) ? shut_down(host, come_back) : come_back();
      },
      host.agent.clock_lead);
}

// `then` runs once it has booted again.
void Faults::shut_down(Host& host, const Then& then) {
  scheduler_.trace("host {} shuts down", raw(host.head));
  scheduler_.count("reboots after a drain");
  for (User& user : host.users) user.kill();
  host.keeper.stop([=, this, &host] {
    host.agent.stop([=, this, &host] {
      scheduler_.after(0s, [&host] { host.power_off(); });
      on_new_index(host);
      scheduler_.after(chance_.spread(100ms, kLongestStall), [=, &host] {
        host.boot();
        then();
      });
    });
  });
}

void Faults::judge_drain(const Ledger::Event& drain, int code, const std::string& report) {
  const std::regex count(R"re("dropped_(without_room|out_of_reach)": *(\d+))re");
  uint64_t dropped = 0;
  for (std::sregex_iterator found(report.begin(), report.end(), count), last; found != last; ++found)
    dropped += std::stoull((*found)[2]);
  ledger_.count_dropped(dropped);
  if (dropped == 0 && code == 0) return;
  scheduler_.count("drains and leaves that failed or dropped values");
  if (ledger_.is_undisturbed(drain, cluster_.hosts.size())) {
    scheduler_.fail("dropped: a drain that began at {:.6f} had room and met no fault: {}",
                    in_seconds(drain.began), report);
  }
}

void Faults::insist(const Arguments& arguments, const Then& then) {
  cluster_.run(arguments, [=, this](int code, const std::string& /*output*/) {
    code == 0 ? then() : scheduler_.after(100ms, [=, this] { insist(arguments, then); });
  });
}

}  // namespace tenure::sim
