#include "full_pool.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr Duration kJoining = 3s;

}  // namespace

// One host takes the whole pool, and then another wants as much. The first evicts when it is refused, or
// answers requests. The two end up level, unless one is a cache and the other is not.
void share_a_full_pool(Stage& stage) {
  Scheduler& scheduler = stage.scheduler;
  Chance& chance = stage.chance;
  World& world = stage.world;
  const std::vector<User*> able = stage.able_users();
  const bool managed = std::ranges::any_of(stage.cast.managers, &ManagerHost::running);
  if (able.empty() || !managed || !stage.all_grant() || world.blocks < 100 || !chance.one_in(3)) return;
  User& first = *chance.pick(able);
  User& late = *chance.pick(able);
  if (first.head == late.head) return;
  for (User* user : stage.users()) user->release_all();
  stage.await_calls();
  if (stage.on_offer()) return;

  const BlockCount size = chance.between((world.blocks + 399) / 400, world.blocks / 100);
  const Time joins = world.now() + 1s;
  const bool evicts = !first.is_cache && chance.one_in(2);
  // One that evicts gives up blocks that it could keep, so it needs the other to give some back.
  (evicts ? late : first).give_way();
  first.hoard({size, evicts ? User::Greed::kEvicts : User::Greed::kRetries, joins + kJoining});
  scheduler.run_until(joins);
  late.hoard({size, User::Greed::kRetries, joins + kJoining});
  while (!scheduler.failed() && world.now() < joins + kJoining) {
    scheduler.run_until(world.now() + 250ms);
    scheduler.trace(
        "the first has {} (cache: {}, evicts: {}), and the late one {} (cache: {}), in claims of {}",
        world.blocks_of(first.head), first.is_cache, evicts, world.blocks_of(late.head), late.is_cache, size);
  }
  stage.await_calls();
  scheduler.count("hosts that joined a full pool");

  const auto expect = [&](const User& user, double part) {
    if (static_cast<double>(world.blocks_of(user.head)) >= 0.9 * part * static_cast<double>(world.blocks))
      return;
    scheduler.fail("promise 12: head {} has only {} of {} blocks", raw(user.head), world.blocks_of(user.head),
                   world.blocks);
  };
  if (first.is_cache == late.is_cache) {
    expect(late, 0.5);
    expect(first, 0.5);
  } else {
    expect(first.is_cache ? late : first, first.is_cache ? 1 : 0.5);
  }
  stage.census(5);
}

}  // namespace tenure::sim
