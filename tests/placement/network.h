// Real devices behind a simulated network. What a party sends at one instant is a packet, and each device
// serves its packets one at a time, in the order of their arrival.
#pragma once

#include <random>

#include "control/pool/testing.h"

namespace tenure::placement {

// What is wrong with the first device's link.
struct Ailment {
  Duration lag{};
  double loss = 0;        // of the packets each way. TCP sends them again after 200 ms, 400 ms, and so on
  unsigned slowdown = 1;  // of each packet
};

class Network : public control::TestPool {
 public:
  explicit Network(uint64_t seed) : chance_(seed) {}

  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override;
  uint64_t random() override { return chance_(); }

  // What a packet costs each device. One that has no entry never queues, and its round trips never vary.
  std::vector<Duration> packet_times;
  // What a packet costs the cores that all hosts share. They serve their backlog in no order.
  Duration shared_packet_time{};
  Ailment ailment;
  uint64_t packets = 0;

 private:
  class QueuedLink;

  std::mt19937_64 chance_;
  std::array<Instant, kMaxDevices> busy_until_{};
  Instant all_busy_until_;
};

}  // namespace tenure::placement
