// Makes room for the runs that wait and fit their shares. It keeps a Clearing for each, and asks those who
// hold blocks there to free them and not to renew them. The manager that has begun a place tends it, and the
// others see it on the device.
//
// Two more parties wait in the same way. Caches that do not listen empty a place only as they turn over, so a
// large pool of them keeps a *spare* one, which the next run is given. And a run that was refused and does
// not wait leaves a *wish* on the device. Its place is asked for once, and is not kept.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "daemons/manager/vacating.h"
#include "daemons/manager/water_level.h"

namespace tenure::manager {

class RunMaker {
 public:
  RunMaker(Runtime& runtime, control::Replicas& replicas) : runtime_(runtime), replicas_(replicas) {}

  // Call it in each round, before the shares are worked out. It takes the runs that have no place out of
  // `pool`, and the places' blocks out of the free ones.
  void tend(PoolUse& pool);
  // Call it with each poll of a device.
  void hear_wish(size_t device, uint64_t word);
  // It then needs rounds though room is ample, since only those show who would give blocks back.
  bool has_wish() const;

 private:
  using Party = Clearing::Party;
  static constexpr Party kFirstWisher = Clearing::kFirstAdd + kMaxHeads;  // a wish names only its head
  static constexpr Party kSpare = UINT16_MAX;  // waits like an add, but never claims
  static constexpr bool is_wisher(Party party) { return party >= kFirstWisher && party != kSpare; }

  struct Waiter {
    RunTerms terms;
    std::vector<size_t> devices;  // that could have it, the best first
    Instant rests_until = Instant::min();
    Duration patience = 2s;                     // for one more block of its place to come free
    std::map<size_t, std::set<Block>> shunned;  // by device: those that did not
    size_t searches = 0;                        // that found no place
  };
  struct Wish {
    BlockCount blocks = 0;
    std::bitset<kMaxDevices> devices;
    Instant until;
  };
  // One that this manager tends.
  struct Place {
    Clearing clearing;
    size_t index = 0;  // of its word, if it is kept
    Head head{};
    Instant since;
    Instant gained_at = since;
    BlockCount free = 0;
    std::vector<Word> first_words{};
    Vacating::Asked asked{};
    bool has_ended = false;
  };
  struct Device {
    Clearings words{};  // as last seen
    DeviceTime time{};
    Instant seen_at = Instant::min();
    std::array<BlockCount, kClearings> free{};
    std::list<Place> places;
    Task<> taking_wish;
    Task<> stepping;
  };
  struct Spot {
    size_t device = 0;
    size_t index = 0;
    bool operator==(const Spot&) const = default;
  };

  void note_waiters(const PoolUse& pool);
  void for_each_standing(absl::FunctionRef<void(Spot, Clearing)> visit) const;
  std::optional<Spot> spot_of(Party party) const;  // the first, if two managers have each begun one
  bool tends(absl::FunctionRef<bool(Party)> is_it) const;
  Task<> step_in_time(size_t device);
  Task<bool> step(size_t device);
  Task<bool> look(size_t device);
  Task<> begin(size_t device, Party party);
  Task<bool> swap(Spot spot, Clearing expected, Clearing next);
  bool goes_on(size_t device, Place& place, std::span<const Word> words);
  Task<> keep_up(size_t device, Place& place);
  Task<> take_wish(size_t device, RunWish wish);

  Runtime& runtime_;
  control::Replicas& replicas_;
  std::map<Party, Waiter> waiters_;
  std::map<Head, Wish> wishes_;
  std::map<Head, Instant> waited_at_;
  Holders holders_;
  Vacating vacating_{runtime_};
  std::map<size_t, Device> devices_;
};

}  // namespace tenure::manager
