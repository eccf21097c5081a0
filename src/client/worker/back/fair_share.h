// What the managers' latest figures allow this worker (core/protocol/fair_records.h). It sends nothing.
#pragma once

#include "client/worker/back/demand.h"

namespace tenure::worker {

class FairShare {
 public:
  static constexpr int64_t kNoLimit = INT64_MAX / 4;
  static constexpr Duration kLongestLapse = 30s;  // of the figures. After that there is no manager

  FairShare(const Router& router, const Demand& demand) : router_(router), demand_(demand) {}

  void follow(const Figures& fresh, Instant until);
  void forget() { figures_.reset(); }
  // Null once they have lapsed.
  const Figures* figures() const { return figures_ && runtime_.now() < until_ ? &*figures_ : nullptr; }
  const std::optional<Figures>& latest() const { return figures_; }  // until they are forgotten
  Instant until() const { return until_; }
  Instant figures_at() const { return until_ - kFiguresLast; }
  // Figures lapse in an overload too, so that alone does not show that there is room.
  bool had_figures_lately() const { return runtime_.now() < remembered_until_; }
  void remember_longer();  // the worker is overloaded
  void note_manager(Instant at_work) { managed_at_ = std::max(managed_at_, at_work); }
  bool room_is_short() const { return had_figures_lately() || demand_.is_pressing(); }
  std::optional<BlockCount> recent_limit() const {
    return last_limit_ && had_figures_lately() ? last_limit_ : std::nullopt;
  }
  // Shares bind only some tenths of a second after the last blocks have gone, so a race for those counts too.
  bool is_contested() const;
  BlockCount last_most_reserved() const { return last_most_reserved_; }

  std::optional<BlockCount> limit() const;
  BlockCount held() const;  // of that
  BlockCount held_on(DeviceSet devices) const;
  BlockCount excess() const { return beyond(held(), limit().value_or(Figures::kNoShare)); }
  // How many blocks the worker may still claim, for a claim of that size. Negative while it owes.
  int64_t allowance(BlockCount blocks) const { return figures() ? bounded_allowance(blocks) : kNoLimit; }
  bool is_managed() const { return figures() != nullptr; }
  bool is_drained() const { return is_bound_by_quota() && figures_->quota == 0; }
  bool is_bound_by_quota() const { return limit() && figures_->cause == Figures::Cause::kQuota; }
  bool is_owed_much() const { return limit().value_or(0) > held() + held() / 16; }

  // Managers place one large claim at a time on a device, and gather room for it there.
  bool has_placed_claim() const;  // REQUIRES: there are figures
  bool has_place_for_run() const {
    return figures() != nullptr && figures_->leave == 0 && has_placed_claim();
  }
  bool gives_way(BlockCount blocks) const;
  DeviceSet barred(BlockCount blocks) const;
  BlockCount to_move(size_t device) const;
  // Whether its blocks there should be freed, and not renewed.
  bool should_free(size_t device) const { return to_move(device) > 0; }
  // What a claim of that size may use of the device's free blocks.
  BlockCount free_for(size_t device, BlockCount blocks) const;

 private:
  bool few_are_free() const;
  int64_t spare() const;
  int64_t bounded_allowance(BlockCount blocks) const;
  const Search& search(size_t device) const { return router_.tenancy(device)->search; }

  const Router& router_;
  const Runtime& runtime_ = router_.runtime();
  const Demand& demand_;
  std::optional<Figures> figures_;
  std::optional<BlockCount> last_limit_;  // these outlast the figures
  BlockCount last_most_reserved_ = 0;
  bool others_take_the_last_ = false;
  BlockCount not_others_ = 0;  // blocks that were free or its own, by the latest figures
  Instant until_ = Instant::min() + kFiguresLast;
  Instant remembered_until_ = Instant::min();
  Instant managed_at_ = Instant::min();
  BlockCount free_or_own_ = 0;  // on the placed device, when those came
  BlockCount keep_ = 0;         // what it may keep there
};

}  // namespace tenure::worker
