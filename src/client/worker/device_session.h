// A worker's tenancy on one device: one slot, epoch and incarnation, from its grant until its fence.
//
// What always holds:
//  1. A block is `mine` from before its claim is sent until its release is resolved, and a block that is
//     mine is never claimed. So the slot has at most one unresolved CAS on any word.
//  2. A table CAS is sent until it is answered or the tenancy is lost. The device drains the old connection
//     before it admits the new one, so the answer to the last sending settles all of them.
//  3. Once lost, a session stays lost. Its blocks are the sweep's business.
#pragma once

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

  // CASes each entry's word on to `next`, until every outcome is known or the session is lost. Each entry
  // then holds the word that it won or saw. If the device rejects a whole request, each CAS in it is a miss
  // with that status.
  class TableChange {
   public:
    TableChange() = default;
    TableChange(const TableChange&) = delete;
    TableChange& operator=(const TableChange&) = delete;
    virtual ~TableChange() = default;

   protected:
    // REQUIRES: there are entries, and they and this object last until `finished`.
    void begin(DeviceSession& session, std::span<TableEntry> entries, Owner next);
    // The misses are in order. This may destroy the object.
    virtual void finished(std::vector<Miss> misses) = 0;

   private:
    void send();
    void settle(const ReplyView& reply);

    DeviceSession* session_ = nullptr;
    std::span<TableEntry> entries_;
    Owner next_;
    bool resent_ = false;
  };

  // A TableChange to await, which resumes with the misses. It is sent at once, and must be awaited before
  // anything else is.
  class AwaitedChange final : private TableChange {
   public:
    AwaitedChange(DeviceSession& session, std::span<TableEntry> entries, Owner next);
    bool await_ready() const { return !sent_; }
    void await_suspend(std::coroutine_handle<> waiter) { waiter_ = waiter; }
    std::vector<Miss> await_resume() { return std::move(misses_); }

   private:
    void finished(std::vector<Miss> misses) override;

    const bool sent_;
    std::vector<Miss> misses_;
    std::coroutine_handle<> waiter_;
  };
  AwaitedChange pass(std::span<TableEntry> entries, Owner next) { return {*this, entries, next}; }

  // Sends those CASes once. TableChange and ReleaseQueue see them through.
  void send_cases(std::span<const TableEntry> entries, Owner next, Channel::Handler handler);
  // Whether CASes with that reply have an unknown outcome, and must be sent again.
  bool must_resend(const ReplyView& reply);

  // Says that the loss which follows is the worker's own doing, and no fence.
  void close() { closed_ = !lost(); }
  bool closed() const { return closed_; }

  bool is_mine(Block block) const { return (mine_.as<uint8_t>()[raw(block) / 8] >> raw(block) % 8 & 1) != 0; }
  void prefetch_mine(Block block) const { __builtin_prefetch(mine_.as<uint8_t>() + raw(block) / 8, 1); }
  void set_mine(Block block, bool mine) {
    uint8_t& bits = mine_.as<uint8_t>()[raw(block) / 8];
    bits = (bits & ~(1 << raw(block) % 8)) | static_cast<int>(mine) << raw(block) % 8;
  }

  Channel& bulk() { return bulk_; }
  // Tells apart the incarnations, and the lives of the device, in which one word can recur.
  uint64_t era() const { return raw(identity().device) ^ raw(identity().incarnation); }
  const CasCounts& cas_counts() const { return cas_counts_; }

 private:
  Channel bulk_;
  Mapping mine_;  // a bit for each block
  bool closed_ = false;
  CasCounts cas_counts_;
};

}  // namespace tenure::worker
