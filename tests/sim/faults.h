// What goes wrong until World::calm_at. Each run draws its own few kinds of fault, since runs in which
// everything fails at once reach less.
#pragma once

#include "cast.h"

namespace tenure::sim {

class Faults {
 public:
  Faults(World& world, Cast& cast);

  // Any faults, at random times and as requests reach the devices.
  void storm();
  // One daemon at a time restarts, or a manager or a device stalls. Nobody may be fenced.
  void rolling_restart();
  // Every manager is dead, and every host reboots once in each `period`.
  void flap(Duration period);
  // The first host dies, while the others stall again and again, as if the network were at fault.
  void stall_most();
  // Every host is cut off at once. Nobody may be fenced.
  void blackout();

 private:
  struct Blow {
    std::string_view name;
    std::function<void()> strike;
  };
  struct Ambush {
    std::string_view name;
    std::function<void(Connection&, Message&)> spring;
  };

  std::vector<Blow> process_blows();
  std::vector<Blow> network_blows();
  std::vector<Blow> pool_blows();
  std::vector<Ambush> ambushes();
  template <typename Fault>
  std::vector<Fault> some_of(std::vector<Fault> all);
  void announce(std::string_view name);
  void strike_later();
  void on_arrival(Connection& connection, Message& request);

  Time outage_end() { return world_.end_of(world_.outage()); }
  Host& any_host() { return chance_.pick(cast_.hosts); }
  Server& any_server() {
    const std::vector<Server*> servers = world_.in_pool();
    return *chance_.pick(servers);
  }
  Host* host_of(Machine machine);
  void with_any_worker(void (Host::*action)(agent::Use));
  void pause(Process& process, Time end);
  void reboot(Host& host);
  void outrun_sweeps();
  void cut(Machine machine, DeviceIndex device, uint64_t ways, Time end);
  void hold(Connection& connection, Way way);
  void reset(Connection& connection);
  void kill_in_mid_batch(Connection& connection, Message& request, Time end);
  void impair(const Connection& connection, Duration length);
  // Just after the request has run, unless it is held up.
  void then(const Connection& connection, std::function<void(Process&)> action);
  void add_device();
  void reconfigure();
  void scribble_on_hints(Server& server);

  World& world_;
  Cast& cast_;
  Chance& chance_;
  std::vector<Blow> blows_;
  std::vector<Ambush> ambushes_;
  Duration gap_{};
  uint64_t odds_ = 0;
};

}  // namespace tenure::sim
