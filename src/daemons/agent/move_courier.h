// Carries the news of a device's move to its old server, which no manager may be able to reach. That is the
// one at this host's address for the device, or at the address that it had before.
#pragma once

#include "control/pool/service_links.h"

namespace tenure::agent {

class MoveCourier {
 public:
  MoveCourier(control::ServiceLinks& links, unsigned hosts);

 private:
  struct Route {
    Endpoint present;
    std::optional<Endpoint> former;
    std::optional<MoveNews> news;
    bool former_knows = false;
    Instant changed_at = Instant::min();  // the address or the news
    Instant due;
    Task<> visit;
  };

  Task<> run();
  Task<> visit(DeviceIndex device, bool is_urgent);
  void learn(const MoveNews& news);

  control::ServiceLinks& links_;
  const Duration interval_;
  std::deque<Route> routes_;  // by device
  Task<> task_;
};

}  // namespace tenure::agent
