// A worker's tenancy on one device: one slot, epoch and incarnation, from its grant until its fence.
//
// What always holds:
//  1. A block is `mine` from before its claim is sent until its release is resolved, and a block that is
//     mine is never claimed. So the slot has at most one unresolved CAS on any word.
//  2. A table CAS is sent until it is answered or the tenancy is lost. The device drains the old connection
//     before it admits the new one, so the answer to the last sending settles all of them.
//  3. Once lost, a session stays lost. Its blocks are the sweep's business.
#pragma once

#include <bit>

#include "client/worker/bulk/bulk_channel.h"
#include "client/worker/lateness.h"
#include "control/offers/table_session.h"
#include "core/base/system.h"

namespace tenure::worker {

using offers::Entries;
using offers::TableEntry;

struct CasCounts {
  uint64_t sent = 0;
  uint64_t missed = 0;
};

class DeviceSession : public offers::TableSession {
 public:
  // REQUIRES: the ticket has a credential.
  DeviceSession(Runtime& runtime, const Ticket& ticket);

  // Awaitable. CASes each entry's word on to `next`, until every outcome is known or the session is lost, and
  // resumes with the misses, in order. Each entry then holds the word that it won or saw. If the device
  // rejects a whole request, each CAS in it is a miss with that status.
  //
  // It is sent at once, and must be awaited before anything else is.
  class AwaitedChange {
   public:
    AwaitedChange(DeviceSession& session, std::span<TableEntry> entries, Owner next);
    AwaitedChange(const AwaitedChange&) = delete;
    AwaitedChange& operator=(const AwaitedChange&) = delete;

    bool await_ready() const { return entries_.empty(); }
    void await_suspend(std::coroutine_handle<> waiter) { waiter_ = waiter; }
    std::vector<Miss> await_resume() { return std::move(misses_); }

   private:
    void send();
    void settle(const ReplyView& reply);

    DeviceSession& session_;
    const std::span<TableEntry> entries_;
    const Owner next_;
    bool resent_ = false;
    std::vector<Miss> misses_;
    std::coroutine_handle<> waiter_;
  };
  AwaitedChange pass(std::span<TableEntry> entries, Owner next) { return {*this, entries, next}; }

  // Sends those CASes once. AwaitedChange and Outbox see them through.
  void send_cases(std::span<const TableEntry> entries, Owner next, Channel::Handler handler);
  // Whether CASes with that reply have an unknown outcome, and must be sent again.
  bool must_resend(const ReplyView& reply);

  // Says that the loss which follows is the worker's own doing, and no fence.
  void close() { closed_ = !lost(); }
  bool closed() const { return closed_; }

  bool is_mine(Block block) const { return (mine_.as<uint8_t>()[raw(block) / 8] >> raw(block) % 8 & 1) != 0; }
  // In order, and by words, since a device has millions of blocks.
  template <typename Visit>
  void for_each_mine(uint32_t first, uint32_t end, Visit visit) const {
    for (uint32_t base = first / 64 * 64; base < end; base += 64) {
      for (uint64_t bits = mine_.as<uint64_t>()[base / 64]; bits != 0; bits &= bits - 1) {
        const uint32_t block = base + std::countr_zero(bits);
        if (first <= block && block < end) visit(Block{block});
      }
    }
  }
  void prefetch_mine(Block block) const { __builtin_prefetch(mine_.as<uint8_t>() + raw(block) / 8, 1); }
  BlockCount mine() const { return mine_count_; }
  void set_mine(Block block, bool mine) {
    mine_count_ += static_cast<int>(mine) - static_cast<int>(is_mine(block));
    uint8_t& bits = mine_.as<uint8_t>()[raw(block) / 8];
    bits = (bits & ~(1 << raw(block) % 8)) | static_cast<int>(mine) << raw(block) % 8;
  }

  Lateness& lateness() { return lateness_; }
  const Lateness& lateness() const { return lateness_; }
  bool late() const { return lateness_.late(); }  // any thread may ask
  Duration late_for() const { return lateness_.late_for(); }

  BulkChannel& bulk() { return bulk_; }
  // Tells apart the incarnations, and the lives of the device, in which one word can recur.
  uint64_t era() const { return raw(identity().device) ^ raw(identity().incarnation); }
  const CasCounts& cas_counts() const { return cas_counts_; }

 private:
  void bear_witness();

  BulkChannel bulk_;
  Mapping mine_;  // a bit for each block
  BlockCount mine_count_ = 0;
  bool closed_ = false;
  Lateness lateness_{*this};
  CasCounts cas_counts_;
  uint64_t changes_witnessed_ = 0;
  Runtime::Timer witness_timer_;
  Task<bool> witnessing_;
};

}  // namespace tenure::worker
