// Real devices behind a simulated network. What a party sends at one instant is a packet, and each device
// serves its packets one at a time, in the order of their arrival.
#pragma once

#include <random>

#include "control/pool/testing.h"

namespace tenure::placement {

class Network : public control::TestPool {
 public:
  explicit Network(uint64_t seed) : chance_(seed) {}

  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override;
  uint64_t random() override { return chance_(); }

  // What a packet costs each device. One that has no entry never queues, and its round trips never vary.
  std::vector<Duration> packet_times;
  uint64_t packets = 0;

 private:
  class QueuedLink;

  std::mt19937_64 chance_;
  std::array<Instant, kMaxDevices> busy_until_{};
};

}  // namespace tenure::placement
