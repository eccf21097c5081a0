// What every part of one run shares: the clock, the network and the devices.
#pragma once

#include "network.h"
#include "pressure.h"
#include "tenure/error.h"
#include "tenure/request.h"

namespace tenure::sim {

// What each 8 bytes of some blocks may hold: the last write that was acknowledged, or any later one that
// failed.
using Stamps = std::map<Address, std::vector<uint64_t>>;

// A hand-over or an extent, from before it is offered. No two have the same tag.
struct Parcel {
  Head to{};
  BlockCount size = 0;
  std::vector<PoolBlock> blocks;  // empty if any will do
  std::vector<bool> gaps;         // of a gift, by block
  std::shared_ptr<Stamps> stamps = std::make_shared<Stamps>();
  bool is_gift = false;
  bool awaited = true;  // until it is accepted, or its receivers tire of waiting
  std::optional<Identity> acceptor;
};

class User;

struct Refusal {
  const User& user;
  ClaimRequest request;
  Failure reason{};
  Time began{};
  BlockCount own = 0;  // free blocks that the worker's other claims may have kept from this one
};

class World {
 public:
  // The seed decides the devices' number and sizes.
  World(Scheduler& on, unsigned head_count, bool many_devices);

  Time now() const { return scheduler.now(); }
  bool calm() const { return now() >= calm_at; }
  // When a fault that begins now ends. None outlasts the storm.
  Time end_of(Duration length) { return disturb(std::max(now(), std::min(now() + length, calm_at))); }
  Time disturb(Time until) {
    disturbed_until = std::max(disturbed_until, until);
    return until;
  }
  // How long a fault lasts: from a blink to well past the silence timeout.
  Duration outage();
  Head any_head() { return Head{} + chance.below(heads); }
  Machine new_machine() { return Machine{machines_++}; }
  std::vector<Server*> in_pool();  // the devices that have not been removed
  Server& server_of(PoolBlock block);
  BlockCount blocks_of(Head head) const;  // on all devices of the pool
  // Returns its tag.
  std::string post(Parcel parcel);
  void add_device();
  void set_capacity(Server& server, BlockCount capacity);
  // From now on its claims may be lost, and nothing is promised of it but that no block has two holders.
  void remove(Server& server);
  // Kills the device's server, and starts it again at `end`.
  void kill(Server& server, Time end, bool wipe);

  // The same, with the copy of its memory. If it does not find that out before it lets a worker in, that
  // fails the run or, if it need not have, the simulation wipes it.
  void roll_back(Server& server, Time end, bool must_find_out);

  Scheduler& scheduler;
  Chance& chance;
  const Key root;
  Time calm_at{};
  Time disturbed_until{};
  Alibis alibis;
  Pressure pressure{scheduler};
  Network network;
  std::deque<Server> servers;
  std::vector<control::Site> sites;
  BlockCount blocks = 0;         // that memory backs
  bool devices_changed = false;  // one was wiped, added or removed, so not all may have had each order
  const unsigned heads;
  const size_t most_devices;
  const bool trading;  // whether there are hand-overs and extents
  const bool caching;  // whether workers are mostly caches, which fill the pool and then take with `evict`
  std::map<std::string, Parcel> parcels;
  std::function<void(DeviceIndex, Head, Gain)> on_gain;  // as Witness::on_gain
  Runtime::Callback on_memory_lost;
  std::function<void(const Server&)> on_take;
  std::function<void(const Refusal&)> on_refusal;
  std::function<void(const User&, const ClaimRequest&, BlockCount own)> on_eviction;

 private:
  uint8_t machines_ = 0;
};

}  // namespace tenure::sim
