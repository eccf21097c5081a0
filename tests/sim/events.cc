#include "events.h"

namespace tenure::sim {

Runtime::Callback begin_an_event(Stage& stage, User& user, Time end) {
  World& world = stage.world;
  Admin& admin = stage.cast.admin;
  const std::vector<Server*> servers = world.in_pool();
  Server& server = *stage.chance.pick(servers);
  const BlockCount capacity = server.witness.capacity;
  const auto begins = [&](std::string_view name) {
    stage.scheduler.trace("{}", name);
    stage.scheduler.count(name);
  };
  world.disturb(end + 1s);
  switch (stage.chance.below(8)) {
    case 0:
      begins("event: a drain");
      admin.drain(server, true);
      return [&] { admin.drain(server, false); };
    case 1:
      begins("event: a lower budget");
      world.set_capacity(server, 1 + capacity / 4);
      return [&, capacity] { world.set_capacity(server, capacity); };
    case 2:
      begins("event: a quota");
      admin.set_quota(user.head, stage.chance.below(world.blocks / 2));
      return [&] { admin.set_quota(user.head, std::nullopt); };
    case 3:
      begins("event: a ban");
      admin.ban(user.head, true);
      return [&] { admin.ban(user.head, false); };
    case 4:
      begins("event: a device's pause");
      server.pause_until(end);
      break;
    case 5:
      begins("event: a device's restart");
      world.kill(server, end, false);
      break;
    case 6:
      begins("event: a worker's pause");
      user.process.pause_until(end);
      break;
    default:
      begins("event: the managers' restart");
      for (ManagerHost& manager : stage.cast.managers) manager.kill(end);
  }
  return [] {};
}

}  // namespace tenure::sim
