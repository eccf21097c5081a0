// Makes room for one run at a time, among those that wait and fit their shares. It keeps a Clearing for it,
// and asks those who hold blocks there to free them and not to renew them. Managers agree through that word.
//
// Caches that do not listen empty a place only as they turn over. So while no run waits, a large pool of such
// caches keeps a spare place ready, and the next run is given that.
#pragma once

#include "control/offers/request.h"
#include "control/pool/replicas.h"
#include "daemons/manager/run_place.h"
#include "daemons/manager/water_level.h"

namespace tenure::manager {

class RunMaker {
 public:
  RunMaker(Runtime& runtime, control::Replicas& replicas) : runtime_(runtime), replicas_(replicas) {}

  // Call it in each round, before the shares are worked out. It takes every run out of `pool` but the one
  // that has a place, and that place's blocks out of the free ones.
  void tend(PoolUse& pool);

 private:
  using Party = Clearing::Party;
  static constexpr Duration kFirstPatience = 2s;
  static constexpr Party kSpare = UINT16_MAX;  // waits like an add, but never claims

  struct Waiter {
    BlockCount blocks = 0;
    std::vector<size_t> devices;  // that could have it, those with most free first
    Instant rests_until = Instant::min();
    Duration patience = kFirstPatience;         // for one more block of its place to come free
    std::map<size_t, std::set<Block>> shunned;  // by device: those that did not
    size_t searches = 0;                        // that found no place
  };
  struct Place {
    size_t device = 0;
    Clearing clearing;
    Instant since;
    Instant seen_at = since;
    Instant gained_at = since;
    Instant asked_at = Instant::min();
    BlockCount free = 0;
    std::multimap<DeviceTime, Head> requests{};  // by when they lapse
  };

  void note_waiters(const PoolUse& pool);
  Task<> step_in_time(std::vector<size_t> devices);
  Task<bool> step(std::vector<size_t> devices);
  Task<> follow_standing(std::vector<size_t> devices);
  std::optional<Party> next_due() const;
  Task<> choose_next();
  Task<bool> pass_on_spare(Place& place);  // false if it is in a run's way
  Task<bool> keep_up(Place& place);        // false if it should be given up
  Task<> give_up(Place place);

  Runtime& runtime_;
  control::Replicas& replicas_;
  std::map<Party, Waiter> waiters_;
  std::map<Party, unsigned> slowness_;
  std::optional<Place> place_;
  Party last_ = 0;  // whose turn it was
  Task<> stepping_;
};

}  // namespace tenure::manager
