// Real devices behind a simulated network. What a party sends at one instant is a packet, and each device
// serves its packets one at a time, in the order of their arrival.
#pragma once

#include <random>

#include "control/pool/testing.h"

namespace tenure::placement {

// What is wrong with some devices, or their links.
struct Ailment {
  Duration lag{};
  double loss = 0;        // of the packets each way. TCP sends them again after 200 ms, 400 ms, and so on
  unsigned slowdown = 1;  // of each packet
  Duration pause{};       // in each 100 ms
  std::bitset<kMaxDevices> devices = 1;
};

// Every machine stands still now and then, as a virtual one does while its cores are taken away.
struct Stalls {
  Duration longest{};
  double part = 0;  // of the time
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
  bool devices_share_a_core = false;
  Ailment ailment;
  Stalls stalls;
  uint64_t packets = 0;
  std::function<void(Head, size_t device)> on_ring = [](Head, size_t) {};  // in place of that head's agent

 private:
  class QueuedLink;

  void tell_news(size_t device, std::optional<Head> head) override;
  double unit() { return static_cast<double>(random() >> 11) * 0x1p-53; }
  struct Machine {
    Instant stalls_at, runs_at;
  };
  Instant when_running(Machine& machine);

  std::array<Machine, kMaxDevices> devices_{};
  std::map<Head, Machine> hosts_;
  std::multimap<std::pair<size_t, std::optional<Head>>, QueuedLink*> listeners_;
  std::mt19937_64 chance_;
  std::array<Instant, kMaxDevices> busy_until_{};
  Instant all_busy_until_;
};

}  // namespace tenure::placement
