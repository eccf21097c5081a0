// Serves orders, all in one way:
//
//  1. Take entries. If the worker may not grow, they come first from the blocks that its outbox holds.
//     Otherwise, and after those, they come from the search.
//  2. Send `word.passed_to(me)` for each. That is the same CAS for a renewal and for a claim.
//  3. Keep what won, and repeat for what missed. If the device has no more, give it all back and try the
//  next.
//
// An order never waits for a late device while another may serve it: a second attempt starts there, the first
// to succeed answers, and the other gives back what it wins.
#pragma once

#include "client/worker/middle/growth.h"
#include "client/worker/middle/waiting.h"
#include "client/worker/middle/window.h"
#include "client/worker/tally.h"
#include "core/runtime/job.h"

namespace tenure::worker {

// The worker's reserve, as the claimer sees it.
class IdleBlocks {
 public:
  virtual ~IdleBlocks() = default;
  virtual bool is_open() const = 0;
  virtual BlockCount size() const = 0;       // in hand, on devices that can be used
  virtual BlockCount under_way() const = 0;  // in refills that will soon be answered
  // Moves what is in hand to the outboxes.
  virtual void give_way() = 0;
};

class Claimer final : private OpenOrder::Book {
 public:
  static constexpr Duration kPatience = kShortStall;
  // A larger insert waits for a late device that has its victims. A smaller one ends others.
  static constexpr BlockCount kLargestImpatient = 16;

  // Its work counts among `jobs`, which must be destroyed before it is.
  Claimer(Router& router, Room& room, IdleBlocks& reserve, HoldingLedger& ledger, WorkerTally& tally,
          Jobs& jobs, Growth& growth)
      : router_(router),
        room_(room),
        reserve_(reserve),
        ledger_(ledger),
        tally_(tally),
        jobs_(jobs),
        growth_(growth) {}

  // Answers by the order's deadline, perhaps at once.
  Cancel order(const Order& order, Done<Handle> done);

  // By how many blocks the worker may grow, as far as it knows. Negative while it owes.
  int64_t growth(BlockCount blocks);
  int64_t allowance(BlockCount blocks) const;  // by its share
  // How many blocks of victims a claim needs first, by the last counts. None if by those no number would do.
  std::optional<BlockCount> lack(BlockCount blocks, bool contiguous);
  BlockCount renewable(size_t device, BlockCount blocks, bool contiguous = false) const;
  int64_t held_back() const;                             // in the outboxes, and spare
  BlockCount unanswered() const { return unanswered_; }  // blocks that count as held, and are no debt
  // The devices on which the worker is known to hold a run of that length.
  DeviceSet with_own_run(BlockCount blocks) const;
  uint64_t grants() const { return grants_; }
  // Whether an order is waiting for the reserve's room, so that no refill may take it again.
  bool needs_reserve() const { return needing_reserve_ > 0; }

  // A device has a new tenancy, has become late, or has answered again.
  void devices_changed();
  void room_changed() { waiting_.retry_some(); }
  // Ends every order.
  void close();

  Jobs& jobs() { return jobs_; }

 private:
  struct Source {
    size_t device = 0;
    BlockCount renewed = 0;
    bool uses_own = false;  // it counts on the room of the blocks that the outboxes hold
  };

  Job serve(std::shared_ptr<OpenOrder> open);
  void give_turns();
  std::optional<Source> choose(const OpenOrder& open);
  Source most_renewable(const Order& order, DeviceSet devices) const;
  Task<> attempt(OpenOrder& open, Source source);
  bool waits_for_a_device(const OpenOrder& open);
  void look_again();
  bool own_blocks_would_do(const OpenOrder& open);
  void need_reserve(OpenOrder& open, bool needs);
  void refuse(const std::shared_ptr<OpenOrder>& open);
  void end(OpenOrder& open, Result<Handle> outcome) override;
  void time_out(OpenOrder& open) override;

  // The largest claim that could be served if the worker let go of everything.
  BlockCount reach();
  void note_ceiling(const OpenOrder& open);

  Router& router_;
  Runtime& runtime_ = router_.runtime();
  Room& room_;
  IdleBlocks& reserve_;
  HoldingLedger& ledger_;
  WorkerTally& tally_;
  Jobs& jobs_;
  Growth& growth_;
  OpenOrder::List open_;
  BlockCount ordered_ = 0;  // by those that are open
  uint64_t orders_ = 0;
  uint64_t grants_ = 0;
  std::array<Stretch, kMaxDevices> own_runs_{};  // the longest that was granted, unless it has ended since
  Waiting waiting_{runtime_, [this](const std::shared_ptr<OpenOrder>& open) {
                     open->start_over(runtime_.now());
                     serve(open);
                   }};
  std::array<Window, kMaxDevices> windows_;
  std::optional<Runtime::Timer> next_turns_;
  std::optional<Runtime::Timer> next_look_;
  int64_t searched_for_ = 0;  // blocks that attempts are likely to hold once their searches end
  BlockCount unanswered_ = 0;
  size_t needing_reserve_ = 0;
  bool closed_ = false;
};

}  // namespace tenure::worker
