// What a worker does for its host, from when the agent says that it is stopping until another one is back
// on that device: it beats, and frees the blocks of workers that die.
//
// So the host keeps its claims for as long as one of its workers lives, and no longer: after a shutdown it is
// fenced within seconds. A device that was away when the agent stopped hears the workers when it returns.
#pragma once

#include <map>

#include "core/protocol/grace.h"
#include "core/protocol/grant.h"
#include "core/protocol/layout.h"
#include "core/runtime/channel.h"

namespace tenure::agent {

// Four beats fit the shortest silence timeout. More would be most of the work of an idle pool.
inline constexpr Duration kBeatInterval = 250ms;

class StandIn {
 public:
  explicit StandIn(Runtime& runtime) : runtime_(runtime) {}

  // REQUIRES: it is given every grant, since a ticket need not repeat its credential.
  void update(const Grant& grant);
  // Until the next grant, fences and sweeps those epochs of another worker, in the last grant's incarnations,
  // as soon as it `is_dead`.
  void watch(Slot slot, std::map<DeviceIndex, Epoch> seats, std::function<bool()> is_dead);

 private:
  // One link serves both duties, since a second would replace it.
  struct Post {
    Post(Runtime& runtime, const Ticket& ticket);

    const Layout layout;
    Channel channel;
    Task<> beating;
    std::vector<Task<>> freeing;
  };

  Post& post_at(size_t device);
  Task<> beat(Post& post);
  Task<> await_death(Slot slot, std::map<DeviceIndex, Epoch> seats, std::function<bool()> is_dead);
  Task<> free(Post& post, SlotCommand fence);

  Runtime& runtime_;
  std::map<size_t, Ticket> tickets_;  // by device: the last that had a credential
  std::map<size_t, Post> posts_;
  std::vector<Task<>> watches_;
};

}  // namespace tenure::agent
