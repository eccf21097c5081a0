#include "stage.h"

#include <algorithm>

#include "describe.h"

namespace tenure::sim {

void Stage::census(unsigned promise) {
  for (Server* server : world.in_pool()) {
    if (const std::optional<Block> block = server->witness.first_leak()) {
      scheduler.fail("promise {}: block {} of d{} is {}, and no live worker holds it", promise, raw(*block),
                     raw(server->index), describe(server->witness.word(*block)));
    }
    if (!scheduler.failed()) server->audit();
  }
}

void Stage::await_reclaim(Duration limit) {
  const Time end = world.now() + limit;
  while (!scheduler.failed() && world.now() < end && leaks()) scheduler.run_until(world.now() + 100ms);
}

void Stage::await_calls() {
  const std::vector<User*> all = users();
  scheduler.run_until(world.now() + kSettling, [&] {
    return std::ranges::all_of(all, [](User* user) { return user->calls_open() == 0; });
  });
}

bool Stage::leaks() {
  return std::ranges::any_of(world.in_pool(),
                             [](const Server* server) { return server->witness.first_leak().has_value(); });
}

bool Stage::on_offer() {
  return std::ranges::any_of(world.in_pool(),
                             [](const Server* server) { return server->witness.any_offered(); });
}

bool Stage::all_grant() {
  return std::ranges::all_of(world.in_pool(),
                             [this](const Server* server) { return cast.admin.grants(*server); });
}

BlockCount Stage::room(bool contiguous) const {
  BlockCount most = 0;
  for (const Server& server : world.servers) {
    if (cast.admin.grants(server)) most = std::max(most, server.witness.room(contiguous));
  }
  return most;
}

std::vector<User*> Stage::users() const {
  std::vector<User*> all;
  for (const Host& host : cast.hosts) {
    for (const auto& [use, user] : host.users()) all.push_back(user.get());
  }
  return all;
}

std::vector<User*> Stage::able_users() const {
  std::vector<User*> able = users();
  std::erase_if(able, [this](const User* user) { return !cast.admin.unrestricted(user->head); });
  return able;
}

}  // namespace tenure::sim
