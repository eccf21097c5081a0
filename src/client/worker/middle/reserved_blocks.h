// Blocks that a worker claims ahead of need, and cuts into claims with no round trip.
//
// What always holds:
//  1. Its blocks are in the ledger, as one holding for each device, so they count as held wherever claims do.
//  2. A block enters only from a claim that the device has just granted, and leaves once: to a take, or to a
//     release. So none is given twice, and none has an earlier holder's bytes.
//  3. It grants nothing that the table does not already say, so a fence needs no help from it.
#pragma once

#include "client/worker/worker_core.h"

namespace tenure::worker {

// It must be destroyed before its core.
class ReservedBlocks {
 public:
  // Begins to claim `most` blocks, and calls `filled` once it has those that it can get, or at `timeout`.
  // Throws std::invalid_argument.
  ReservedBlocks(WorkerCore& core, BlockCount most, Duration timeout, Done<> filled);
  ReservedBlocks(const ReservedBlocks&) = delete;
  ReservedBlocks& operator=(const ReservedBlocks&) = delete;
  ~ReservedBlocks();

  // These two throw std::invalid_argument. The first gives nothing unless that many blocks are in hand, and
  // the second then makes an ordinary claim.
  Handle try_take(BlockCount blocks);
  Cancel take(BlockCount blocks, Duration timeout, Done<Handle> done);

  // Releases the blocks in hand. Later takes are ordinary claims.
  void close(Duration timeout, Done<uint64_t> done);

  BlockCount size() const;
  // Whether a take has left work for the runtime's next turn, since the last call.
  bool wants_turn() { return std::exchange(wants_turn_, false); }

 private:
  // The ordinary claim of a take that found too little in hand.
  struct Fallback;

  void send(const std::shared_ptr<Fallback>& fallback);
  void retry_fallbacks();
  void tend_soon();
  void tend();
  void refill(BlockCount blocks);
  void stop_refill();
  void release(const Handle& batch);
  void keep(WonBlocks won);
  void review();
  void shrink_to(BlockCount blocks);
  void empty_and_rest(Duration time);
  void hear(const DeviceTenancy& tenancy, const offers::Request& request);
  bool is_usable(const Holding& batch) const;
  BlockCount spare_in_pool(BlockCount parts) const;

  WorkerCore& core_;
  Runtime& runtime_;
  const BlockCount most_;
  BlockCount level_;             // what it refills to, once it has fallen to half of that
  std::vector<Handle> batches_;  // the one that was refilled last comes last

  std::optional<Cancel> refilling_;
  bool filling_ = true;   // it has yet to reach `level_`
  bool refused_ = false;  // the latest refill was
  Instant resting_until_;
  bool closed_ = false;

  BlockCount taken_ = 0;  // since the last review, as is `most_drawn_`
  BlockCount drawn_ = 0;  // taken while the present refill is awaited, or else by the last take
  BlockCount most_drawn_ = 0;
  unsigned idle_reviews_ = 0;

  uint64_t refills_ = 0;  // that have begun or ended
  // Refused while the reserve may have had the room that they needed.
  std::vector<std::shared_ptr<Fallback>> crowded_out_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);  // for fallbacks, which may outlive it

  OpenCall<> filled_;
  Runtime::Timer fill_deadline_;
  std::optional<Runtime::Timer> next_tending_;
  std::optional<Runtime::Timer> next_review_;
  bool wants_turn_ = false;
  RequestReader::Watchers::iterator watching_;
};

}  // namespace tenure::worker
