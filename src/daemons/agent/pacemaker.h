// Beats for an agent whose loop is held up, whether by a disk or by work that its peers have sent.
//
// Its thread touches no file and serves nobody. While the loop turns, it has no connection and does nothing.
#pragma once

#include <thread>

#include "core/net/loop.h"
#include "daemons/agent/agent.h"

namespace tenure::agent {

class Pacemaker {
 public:
  // Says that the loop turns, and what it beats for. Call it every kBeatInterval.
  void pulse(std::vector<Foothold> footholds);

 private:
  void run(const std::stop_token& stop);
  Task<> beat(Foothold foothold);

  net::Loop loop_;
  Mutex mutex_;
  Instant pulsed_at_ ABSL_GUARDED_BY(mutex_) = loop_.now();
  std::vector<Foothold> footholds_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace tenure::agent
