// Claims whose candidates are at hand: one batch of CASes and its reply, with no coroutine. A claim that
// misses, or whose device is late, goes on through the Claimer.
#pragma once

#include <list>

#include "client/worker/middle/claimer.h"
#include "client/worker/tally.h"

namespace tenure::worker {

class DirectClaims {
 public:
  DirectClaims(Router& router, Claimer& claimer, HoldingLedger& ledger, WorkerTally& tally, Runtime& runtime)
      : router_(router), claimer_(claimer), ledger_(ledger), tally_(tally), runtime_(runtime) {}

  Cancel claim(const ClaimOrder& order, Done<Handle> done);
  // Lets the claims that wait for that device try the others as well, here and in the Claimer.
  void try_elsewhere(size_t device);
  // No claim is granted from now on.
  void close() { closed_ = true; }

  size_t in_flight() const { return in_flight_.size(); }

 private:
  class Attempt;
  using Attempts = std::list<std::shared_ptr<Attempt>, Recycling<std::shared_ptr<Attempt>>>;

  Handle grant(const ClaimOrder& order, WonBlocks won, Instant now);
  Result<Handle> conclude(const ClaimOrder& order, Result<WonBlocks> outcome);

  Router& router_;
  Claimer& claimer_;
  HoldingLedger& ledger_;
  WorkerTally& tally_;
  Runtime& runtime_;
  Attempts in_flight_;
  bool closed_ = false;
};

}  // namespace tenure::worker
