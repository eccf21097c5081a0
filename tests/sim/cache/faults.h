// What befalls a cluster, and what its operator does. Each event tells the ledger what it excuses, and puts
// things right again by itself.
#pragma once

#include <set>

#include "cluster.h"

namespace tenure::sim {

// By then the programs have noticed that a fault is over.
inline constexpr Duration kRecovery = 2s;

class Faults {
 public:
  Faults(Cluster& cluster, Ledger& ledger);

  using Strike = void (Faults::*)();
  static const std::map<std::string, Strike>& kinds();
  void strike(const std::string& kind) { (this->*kinds().at(kind))(); }
  // An ambush that has not sprung yet no longer does.
  void call_off() { ++storm_; }

  // The host's cache starts its count of evictions again.
  std::function<void(Host&)> on_new_index;

 private:
  using Then = std::function<void()>;

  Host& any_host() { return chance_.pick(cluster_.hosts); }

  void end(Ledger::Event& event, Duration after = 0s);
  // Now, or in the middle of something that it does.
  void catch_out(Service& service, const Then& then);

  void stall(Service& service, unsigned excuses, std::optional<Head> host, const Service* user = nullptr);
  void restart(Service& service, unsigned excuses, std::optional<Head> host, bool kills);
  void stall_user();
  void kill_user();
  void stall_keeper();
  void restart_keeper();
  void kill_keeper();
  void restart_agent();
  void stall_device();
  void restart_device();
  void upset_manager();
  void cut_off();
  void fence();
  void lose_power();
  void wipe_device();
  void drain_device();
  void drain_host();
  void leave();

  void pass_on(Host& host, const Arguments& command, const Arguments& undoing);
  void shut_down(Host& host, const Then& then);
  void judge_drain(const Ledger::Event& drain, int code, const std::string& report);
  // Runs the command until it succeeds.
  void insist(const Arguments& arguments, const Then& then);

  Cluster& cluster_;
  Ledger& ledger_;
  Scheduler& scheduler_;
  Chance& chance_;
  uint64_t storm_ = 0;
  std::set<Head> leaving_;
  bool drains_device_ = false;
};

}  // namespace tenure::sim
