#include "world.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr Duration kLongestDoubt = 1100ms;

// Mostly so small that workers fight over every block; else a few segments, the last one short; now and then
// more than one batch.
BlockCount device_size(Chance& chance, bool caching) {
  if (caching) return chance.spread(128, kSegmentBlocks + 128);  // a reserve gets only a small part of it
  if (chance.one_in(64)) return chance.between(kMaxBatch + 1, kMaxBatch + 1024);
  return chance.one_in(3) ? chance.between(kSegmentBlocks - 1, uint64_t{3} * kSegmentBlocks)
                          : chance.spread(2, 64);
}

}  // namespace

World::World(Scheduler& on, unsigned head_count, bool many_devices)
    : scheduler(on),
      chance(on.chance),
      root{1},
      alibis(on),
      network(on),
      heads(head_count),
      most_devices(many_devices ? kMaxDevices : 3),
      trading(chance.one_in(2)),
      caching(chance.one_in(5)) {
  const auto few = [this] { return chance.one_in(2) ? 1 : chance.between(2, most_devices); };
  const auto many = [this] { return chance.one_in(8) ? most_devices : chance.between(5, kFirstDevices + 4); };
  for (uint64_t left = many_devices ? many() : few(); left > 0; --left) add_device();
}

void World::add_device() {
  const auto index = static_cast<DeviceIndex>(sites.size());
  const PoolBlock first = sites.empty() ? 0 : sites.back().first_block + sites.back().blocks;
  const BlockCount capacity = device_size(chance, caching);
  const BlockCount unbacked = chance.one_in(4) ? chance.spread(1, uint64_t{2} * kSegmentBlocks) : 0;
  sites.push_back({{std::to_string(raw(index))}, first, capacity + unbacked});
  blocks += capacity;
  Server& server = servers.emplace_back(scheduler, alibis, root, index, sites.back(), capacity);
  server.witness.on_gain = [this, index](Head head, Gain gain) { on_gain(index, head, gain); };
  network.add(server);
  scheduler.trace("d{} has {} blocks, and backs {}", raw(index), server.site.blocks, capacity);
  server.start();
}

void World::set_capacity(Server& server, BlockCount capacity) {
  scheduler.trace("d{} now backs {} blocks", raw(server.index), capacity);
  blocks = blocks - server.witness.capacity + capacity;
  server.set_capacity(capacity);
}

void World::remove(Server& server) {
  scheduler.trace("d{} is removed", raw(server.index));
  sites[raw(server.index)].removed = server.witness.removed = true;
  blocks -= server.witness.capacity;
  devices_changed = true;
  for (Head head{}; raw(head) < heads; head = head + 1) alibis.impair(head, server.index, Time::max());
  scheduler.at(end_of(outage()), [this, &server] {
    server.retire();
    network.drop_all(server, chance.one_in(2));
  });
}

std::vector<Server*> World::in_pool() {
  std::vector<Server*> all;
  for (Server& server : servers) {
    if (!server.witness.removed) all.push_back(&server);
  }
  return all;
}

Duration World::outage() {
  if (chance.one_in(5)) return 3s + chance.up_to(300ms);  // a fence for silence races the recovery
  if (chance.one_in(4)) return 2500ms + chance.up_to(3s);
  return chance.one_in(16) ? 30s : chance.spread(100us, 3s);
}

Server& World::server_of(PoolBlock block) {
  return *std::ranges::find_if(
      servers, [&](auto& server) { return block - server.site.first_block < server.site.blocks; });
}

BlockCount World::blocks_of(Head head) const {
  BlockCount held = 0;
  for (const Server& server : servers) held += server.witness.removed ? 0 : server.witness.blocks_of(head);
  return held;
}

std::string World::post(Parcel parcel) {
  return parcels.emplace(fmt::format("t{}", parcels.size()), std::move(parcel)).first->first;
}

void World::roll_back(Server& server, Time end, bool must_find_out) {
  scheduler.trace("d{} is rolled back", raw(server.index));
  devices_changed = true;
  alibis.rolled_back(server.info().id);
  server.roll_back();
  on_memory_lost();
  kill(server, end, false);
  server.on_older_copy_ends = [=, this, &server](bool found_out) {
    if (must_find_out && !found_out)
      scheduler.fail("promise 1: d{} is an older copy, and has not found out", raw(server.index));
    scheduler.after(0s, [=, this, &server] {
      if (!server.is_older_copy()) return;
      scheduler.count(found_out ? "older copies that found out" : "older copies that nobody could tell");
      server.kill();
      if (found_out) server.start();
      on_memory_lost();
      kill(server, disturb(now() + 1ms), !found_out);
    });
  };
  scheduler.at(disturb(end + kLongestDoubt), [&server, rolled_back = server.rolled_back_at()] {
    if (server.is_older_copy() && server.rolled_back_at() == rolled_back) server.on_older_copy_ends(false);
  });
}

void World::kill(Server& server, Time end, bool wipe) {
  scheduler.trace("d{} is {}", raw(server.index), wipe ? "wiped" : "killed");
  if (wipe) {
    devices_changed = true;
    server.wipe();
    server.start();  // so that the witness and the oracles have the new memory at once
    on_memory_lost();
  }
  server.kill();
  network.drop_all(server, !wipe || chance.one_in(2));
  scheduler.at(end, [&server] { server.start(); });
}

}  // namespace tenure::sim
