// Compares the age of the host's shared values with the other members', and gives up room by age_rule.h.
#pragma once

#include <future>

#include "client/cache/age_rule.h"
#include "client/cache/departure.h"

namespace tenure::cache {

class Shedder {
 public:
  // Any thread may call `post`, also after this has ended. It has the keeper's thread run that work.
  using Post = std::function<void(std::function<void()>)>;
  Shedder(Worker& worker, const Index& index, Store& store, Lender& lender, const Departure& departure,
          Post post)
      : worker_(worker),
        index_(index),
        store_(store),
        lender_(lender),
        departure_(departure),
        post_(std::move(post)) {}

  // To be called a few times a second.
  void tend();
  // Of the blocks that the host is asked for, perhaps on one device, it can release this many in a moment. It
  // loses only the coldest values for them, and not all that lie in the coldest blocks.
  BlockCount can_take_on(BlockCount asked, std::optional<Era> on);
  void take_on(BlockCount blocks, std::optional<Era> on);
  BlockCount owed() const { return owed_; }
  // Waits for the values that are being copied, and leaves them where they were.
  void suspend();

 private:
  static constexpr BlockCount kShortestStep = 4;  // the values that reach into one block can fill three

  void make_gaps();
  void follow(std::span<const AgeReport> others);
  void release_gaps(bool may_pack = true);
  void pay_with_whole_blocks();
  bool begin_packing();
  void end_packing(bool goes_on);
  void date_clears();  // the index only counts them
  bool may_move_values();
  static Store::Packing copy(Worker& worker, Store::Packing packing);

  Worker& worker_;
  const Index& index_;
  Store& store_;
  Lender& lender_;
  const Departure& departure_;
  const Post post_;
  AgeReport own_;
  Feeding feeding_;
  double pace_ = 0;
  Instant reported_at_{};
  Instant followed_at_{};
  Instant released_at_{};
  Duration period_{};
  BlockCount step_ = kShortestStep;  // how many blocks it can empty in a moment
  Instant packs_since_{};
  Duration horizon_{};
  double to_evict_ = 0;          // bytes that are older than that; below zero after a large value
  uint64_t to_release_ = 0;      // bytes that it has evicted, and that may lie in gaps
  uint64_t evicted_ahead_ = 0;   // of that, since a block was last released
  BlockCount owed_ = 0;          // to a request
  BlockCount prompt_below_ = 0;  // what it may still owe a moment after `owed_since_`
  Instant owed_since_{};
  uint64_t clears_seen_ = 0;
  Instant cleared_at_{};
  std::future<Store::Packing> copying_;
};

}  // namespace tenure::cache
