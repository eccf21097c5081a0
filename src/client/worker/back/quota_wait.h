// For a claim that fits its host's quota, but no device's part of it: a manager must move the parts.
#pragma once

#include "client/worker/router.h"

namespace tenure::worker {

class QuotaWait {
 public:
  // `ask` lets the managers know of such a claim.
  QuotaWait(const Router& router, std::function<void(BlockCount)> ask)
      : router_(router), ask_(std::move(ask)) {}

  // Waits under a second. True: some device would now grant the claim. A worker that is refused all the time,
  // as one that evicts is, does not wait for the sake of a small claim.
  Task<bool> await(BlockCount blocks);
  static BlockCount always_waits_from(BlockCount quota) { return quota / 16; }

  // False if a device shows that the host's quota is still no more than that.
  Task<bool> may_be_above(BlockCount quota);
  // Reads the quota again in the background, unless it has lately.
  void review();
  // Whether the host then held more than that. The devices refuse no renewal, so the worker must hold back.
  bool is_exceeded() const { return exceeded_ && router_.runtime().now() < looked_ + 2 * kReviewInterval; }

 private:
  static constexpr Duration kReviewInterval = 1s;

  enum class Prospect : uint8_t { kNone, kAfterAMove, kNow };

  Task<Prospect> look(BlockCount blocks);

  const Router& router_;
  const std::function<void(BlockCount)> ask_;
  BlockCount quota_ = 0;  // as last read
  Instant looked_ = Instant::min();
  Instant asked_at_ = Instant::min();  // whether a claim would fit
  Instant refused_ = Instant::min();
  bool exceeded_ = false;
  Task<Prospect> reviewing_;
};

}  // namespace tenure::worker
