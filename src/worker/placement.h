// Chooses the blocks that a claim will try for.
//
// Its aims, in order: a small claim finds its blocks in stock, and so takes one round trip; workers do not
// try for the same blocks; empty segments stay empty; and a refusal is as quick as a grant.
#pragma once

#include <deque>
#include <map>

#include "tenure/error.h"
#include "worker/scout.h"

namespace tenure::worker {

class Placement {
 public:
  explicit Placement(Port& port) : port_(port), gauge_(port.layout().blocks), scout_(port, stock_, gauge_) {}

  // Awaitable. Appends scattered blocks to `out` and makes them mine, or says why not.
  class Gather {
   public:
    Gather(Placement& placement, const Need& need, Entries& out)
        : placement_(placement), need_(need), out_(out) {}
    bool await_ready() { return placement_.settle(*this, 0); }
    void await_suspend(std::coroutine_handle<> waiter);
    std::optional<Failure> await_resume() const { return failure_; }

   private:
    friend class Placement;
    Placement& placement_;
    const Need need_;
    Entries& out_;
    std::optional<Failure> failure_;
    std::coroutine_handle<> waiter_;
  };
  Gather gather(const Need& need, Entries& out) { return {*this, need, out}; }

  // Does the same at once, if that many are in stock.
  bool try_take(BlockCount count, Entries& out);

  // The same for one run of adjacent blocks.
  Task<std::optional<Failure>> gather_run(Need need, Entries& out);

  // The block is no longer mine. If its word is free, it may be used again; if not, a rival is in that
  // segment.
  void relinquish(const Entry& entry, Stock::Keep keep = Stock::Keep::kInHomes);

  // The same for blocks whose release has been answered. In a lean pool they go to claims that are waiting.
  void pass_on(std::span<const Entry> freed);

  // Call it as a release is sent.
  void count_release(BlockCount blocks) { gauge_.count_own_release(blocks); }

  void forget(Segment segment) { stock_.forget(segment); }
  // The worker is asked to give back blocks there, so its next claims should not take those.
  void spare(Segment segment, Duration period);

  // Reads ahead, if the stock is low. Call it after sending a claim, so that the claim goes first.
  void look_ahead(Instant now);

  // Asks the device how much is free.
  void probe();
  const Gauge& gauge() const { return gauge_; }
  bool has_in_stock(BlockCount blocks) const { return stock_.size() >= blocks; }

 private:
  bool is_spared(Segment segment) const;
  void mark_taken(std::span<const Entry> entries);
  void start_restocking();
  Task<> restock();
  Task<bool> restock_from(Scout::Scope scope);
  void update_appetite();
  // What waiting claims need beyond the stock. It stops counting at `enough`.
  BlockCount shortfall(BlockCount enough) const;
  // Whether the claim has its answer. Those before it in the queue need `ahead` blocks.
  bool settle(Gather& claim, BlockCount ahead);
  void settle_waiters();
  void refuse_waiters(Instant came_by);
  Task<> move_into(const Survey& survey, Span span);
  Task<> ready_next_run(BlockCount count);
  Task<std::optional<Span>> find_span(const Survey& survey, BlockCount count, Manners manners);

  Port& port_;
  Stock stock_;
  Gauge gauge_;
  Scout scout_;
  std::deque<Gather*, Recycling<Gather*>> waiters_;
  std::map<Segment, Instant> spared_;  // until when
  uint32_t spread_ = 1;                // among how many of the best segments it chooses

  // How much to keep in stock follows how fast the worker claims.
  BlockCount low_water_ = 0;
  BlockCount helping_ = 0;
  double blocks_per_second_ = 0;
  BlockCount taken_ = 0;  // since measured_at_, as is largest_
  BlockCount largest_ = 0;
  Instant measured_at_;
  Instant next_look_ahead_;

  // The last search of the whole table that found no run.
  struct {
    BlockCount count = 0;
    BlockCount free = 0;
    Instant until;
  } fruitless_;

  BlockCount last_run_ = 0;  // not yet looked ahead for
  uint64_t runs_taken_ = 0;

  Task<> restocking_;
  Task<> readying_;
  Task<bool> probing_;
};

}  // namespace tenure::worker
