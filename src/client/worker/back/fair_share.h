// What the managers' latest figures allow this worker (core/protocol/fair_records.h). It sends nothing.
#pragma once

#include <deque>

#include "client/worker/back/placement.h"

namespace tenure::worker {

class FairShare {
 public:
  static constexpr int64_t kNoLimit = INT64_MAX / 4;

  FairShare(const Router& router, const Demand& demand) : router_(router), demand_(demand) {}

  // They stand until they are replaced or forgotten.
  void follow(const Figures& fresh, Instant made_at);
  // The managers take what is offered to a host out of its workers' shares. So blocks that the worker has
  // accepted are no debt under figures that may still count them as offered.
  void accepted(BlockCount blocks);
  void forget() { figures_.reset(); }
  void suspend() { suspended_ = true; }  // old figures, until the next
  const std::optional<Figures>& latest() const { return figures_; }
  Instant figures_at() const { return made_at_; }
  // Only such figures are a ground for refusing a claim.
  bool is_fresh() const { return figures_ && runtime_.now() < made_at_ + kFiguresLast; }
  // Those that it goes by. Older ones will do for a worker that can evict instead of growing.
  const Figures* figures() const {
    return figures_ && ((demand_.is(WorkerRecord::kEvicts) && !suspended_) || is_fresh()) ? &*figures_
                                                                                          : nullptr;
  }
  BlockCount last_most_reserved() const { return last_most_reserved_; }  // it outlasts them
  bool room_is_short() const { return figures_ || demand_.is_pressing(); }

  std::optional<BlockCount> limit() const;
  BlockCount held() const;  // of that
  BlockCount held_on(DeviceSet devices) const;
  BlockCount excess() const {
    return beyond(held() + placement_.awaited(), limit().value_or(Figures::kNoShare));
  }
  // How many blocks the worker may still claim, for a claim of that size. Negative while it owes.
  int64_t allowance(BlockCount blocks) const { return figures() ? bounded_allowance(blocks) : kNoLimit; }
  bool is_managed() const { return figures() != nullptr; }
  bool is_drained() const { return is_bound_by_quota() && figures_->quota == 0; }
  bool is_bound_by_quota() const { return limit() && figures_->cause == Figures::Cause::kQuota; }
  bool is_owed_much() const { return limit().value_or(0) > held() + held() / 16; }

  const Placement& placement() const { return placement_; }
  BlockCount to_move(size_t device) const { return placement_.to_move(device); }
  // Whether its blocks there should be freed, and not renewed.
  bool should_free(size_t device) const { return to_move(device) > 0; }
  BlockCount free_for(size_t device, BlockCount blocks) const { return placement_.free_for(device, blocks); }

 private:
  void forget_accepts_before(Instant figures_at);

  int64_t bounded_allowance(BlockCount blocks) const;

  const Router& router_;
  const Runtime& runtime_ = router_.runtime();
  const Demand& demand_;
  Placement placement_{router_, demand_, *this};
  std::optional<Figures> figures_;
  Instant made_at_ = Instant::min();
  bool suspended_ = false;
  BlockCount last_most_reserved_ = 0;
  std::deque<std::pair<Instant, BlockCount>> accepts_;
  BlockCount accepted_ = 0;  // their sum
};

}  // namespace tenure::worker
