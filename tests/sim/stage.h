// What the scenes of a run act on, and the questions that they ask of it.
#pragma once

#include "cast.h"

namespace tenure::sim {

inline constexpr Duration kSettling = 10s;  // promises 4, 5 and 9

struct Stage {
  Stage(Scheduler& on, unsigned heads, bool many_devices)
      : scheduler(on), chance(on.chance), world(on, heads, many_devices), cast(world, chance.between(1, 3)) {}

  // Fails, in the name of that promise, if a block is neither free nor held.
  void census(unsigned promise);
  void await_reclaim(Duration limit);
  void await_calls();

  // Whether some block is neither free nor held.
  bool leaks();
  bool on_offer();
  // No device may be draining. One that is also refuses hand-overs.
  bool all_grant();
  // The largest claim that one device could grant.
  BlockCount room(bool contiguous) const;
  std::vector<User*> users() const;
  // Those of hosts with no ban and no quota.
  std::vector<User*> able_users() const;

  Scheduler& scheduler;
  Chance& chance;
  World world;
  Cast cast;
};

}  // namespace tenure::sim
