// Makes room for one run at a time, among those that wait and fit their shares. It keeps a Clearing for it,
// and asks those who hold blocks there to free them and not to renew them. Managers agree through that word.
//
// Caches that do not listen empty a place only as they turn over. So while no run waits, a large pool of such
// caches keeps a spare place ready, and the next run is given that.
//
// A run that was refused and does not wait leaves only a wish on the device. While no run has one, a place is
// chosen and asked for in the same way for that, but is not kept.
#pragma once

#include "daemons/manager/vacating.h"
#include "daemons/manager/water_level.h"

namespace tenure::manager {

class RunMaker {
 public:
  RunMaker(Runtime& runtime, control::Replicas& replicas) : runtime_(runtime), replicas_(replicas) {}

  // Call it in each round, before the shares are worked out. It takes every run out of `pool` but the one
  // that has a place, and that place's blocks out of the free ones.
  void tend(PoolUse& pool);
  // Call it with each poll of a device.
  void hear_wish(size_t device, BlockCount blocks);
  // It then needs rounds though room is ample, since only those show who would give blocks back.
  bool has_wish() const { return wished_place_ || runtime_.now() < wish_until_; }

 private:
  using Party = Clearing::Party;
  static constexpr Duration kFirstPatience = 2s;
  static constexpr Party kSpare = UINT16_MAX;   // waits like an add, but never claims
  static constexpr Party kWisher = kSpare - 1;  // a wish does not say whose it is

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
    BlockCount free = 0;
    Vacating::Asked asked{};
    std::vector<Word> first_words{};  // of one that is wished for
  };

  void note_waiters(const PoolUse& pool);
  Task<> step_in_time(std::vector<size_t> devices);
  Task<bool> step(std::vector<size_t> devices);
  Task<> follow_standing(std::vector<size_t> devices);
  std::optional<Party> next_due() const;
  Task<> choose_next();
  Task<> take_wish(size_t device, BlockCount blocks);
  Task<> serve_wish();
  Future<Reply> read(const Place& place);
  Task<bool> pass_on_spare(Place& place);  // false if it is in a run's way
  Task<bool> keep_up(Place& place);        // false if it should be given up
  Task<> give_up(Place place);

  Runtime& runtime_;
  control::Replicas& replicas_;
  std::map<Party, Waiter> waiters_;
  Slowness slowness_;
  Vacating vacating_{runtime_};
  std::optional<Place> place_;
  Party last_ = 0;                                           // whose turn it was
  Instant waited_at_ = Instant::min();                       // when a place was last kept for a run
  std::map<std::pair<size_t, BlockCount>, Instant> wishes_;  // by device and size, until when
  Instant wish_until_ = Instant::min();
  Instant wish_rests_until_ = Instant::min();
  std::optional<Place> wished_place_;
  std::map<size_t, Task<>> taking_wishes_;
  Task<> stepping_;
};

}  // namespace tenure::manager
