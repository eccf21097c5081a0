// The worker's front: blocks that are ready to be taken, and claims that have been dropped. Any thread may
// take and drop. Neither makes a system call, or waits for a lock that is held across one.
//
// What always holds:
//  1. A block enters only once the device has answered its claim or its renewal, so it is blank and the
//     table names this slot. It leaves once: to a take, or back to the middle.
//  2. A take grants nothing that the table does not already say, so a fence needs no help from it. Still, a
//     shelf serves only until the time that the middle has vouched for.
//  3. Dropped claims reach the middle in order, and before any call that their thread makes later.
#pragma once

#include "client/worker/front/entry_queue.h"
#include "client/worker/front/holding.h"
#include "client/worker/front/spin_lock.h"

namespace tenure::worker {

class Stock {
 public:
  struct Taken {
    Holding* holding = nullptr;  // a detached Handle, or none if too few blocks were in hand
    BlockCount lack = 0;         // how many blocks of victims would keep the stock at its level
    BlockCount evicted = 0;      // as `evicted()` was then
    bool wake = false;           // the middle has work that should not wait for its next tick
  };
  struct Drop {
    Holding* holding = nullptr;
    bool keeps_handle = false;  // the claim ends, but its Handle comes with a later drop
    bool evicted = false;
  };
  // What has happened since the middle last looked.
  struct News {
    uint64_t takes = 0;     // that were served
    BlockCount served = 0;  // their blocks
    BlockCount asked = 0;   // by all takes that a reserve could serve
    BlockCount largest = 0;
    uint64_t drops = 0;     // whose blocks are in `Dropped::blocks`
    BlockCount let_go = 0;  // of those blocks, the ones that were not evicted
    bool evicts = false;    // a victim has ended, or a take had an `evict`
    bool low = false;       // a take missed, or left no more than low water
  };
  struct Dropped {
    // By device, of its present tenancy. Their holdings stay with the stock, and so in their callers' caches.
    std::array<std::vector<TableEntry>, kMaxDevices> blocks;
    std::vector<Drop> others;  // the middle is using them, or they are large, or their device has no shelf
  };
  // What the middle allows, until it says otherwise.
  struct Terms {
    std::array<Instant, kMaxDevices> serves_until{};  // by device, on Runtime::uptime()
    DeviceSet counted;                                // the devices whose blocks count as being in stock
    BlockCount largest_take = 0;
    BlockCount low_water = 0;
    bool cramped = false;        // the cap leaves no room for the largest takes on each device
    bool idle = true;            // no take is expected, so an empty stock keeps no blank holdings
    BlockCount owed = 0;         // by the worker. The next take pays it with victims
    int64_t credit = INT32_MAX;  // what the stock can get with no victim, less its level
  };

  Stock(HoldingLedger& ledger, const LateToll& toll) : ledger_(ledger), toll_(toll) {}
  Stock(const Stock&) = delete;
  Stock& operator=(const Stock&) = delete;
  ~Stock();

  // A caller that `evicts` would end victims if it were asked to.
  Taken take(BlockCount blocks, Instant uptime, bool evicts = false);
  struct Duty {
    bool wake = false;
    std::shared_ptr<void> library;  // the holding's, which the caller keeps until it has woken the middle
  };
  Duty drop(Drop drop);
  // The blocks of all victims so far, whichever thread ended them.
  BlockCount evicted() const { return evicted_.load(std::memory_order_relaxed); }
  bool has_news() const { return has_news_.load(std::memory_order_relaxed); }
  bool has_woken() const { return has_woken_.load(std::memory_order_relaxed); }

  // The rest is for the middle, and so for one thread at a time.

  // Swaps the drops into `dropped`, which must be empty.
  News collect(Dropped& dropped);
  // Unless there are drops to collect, the next one wakes the middle.
  void stop_watching();
  void set_terms(const Terms& terms);

  // Blocks of an earlier tenancy on that device are forgotten.
  void put(const std::shared_ptr<DeviceTenancy>& tenancy, std::span<const TableEntry> entries);
  // Up to that many of the device's oldest.
  Entries remove(const DeviceTenancy& tenancy, BlockCount most);
  Entries list(const DeviceTenancy& tenancy) const;
  BlockCount size(DeviceSet devices) const;

 private:
  static constexpr size_t kMostDrops = 1024;  // before the middle is woken for them

  struct Shelf {
    size_t device;
    std::shared_ptr<DeviceTenancy> tenancy;
    EntryQueue entries{};
    std::vector<TableEntry> dropped{};
  };

  bool announce(bool wake) {
    if (!has_news()) has_news_.store(true, std::memory_order_relaxed);
    if (wake) has_woken_.store(true, std::memory_order_relaxed);
    return wake;
  }
  BlockCount blocks_on(DeviceSet devices) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(ledger_.lock);

  HoldingLedger& ledger_;
  const LateToll& toll_;
  alignas(64) std::atomic<bool> has_news_ = false;
  alignas(64) std::atomic<bool> has_woken_ = false;  // a busy middle polls this line alone
  alignas(64) bool watched_
      ABSL_GUARDED_BY(ledger_.lock) = false;          // the middle will collect drops without being woken
  bool woken_ ABSL_GUARDED_BY(ledger_.lock) = false;  // by a take, since the terms were set
  int64_t above_low_water_ ABSL_GUARDED_BY(ledger_.lock) = 0;
  int64_t slack_ ABSL_GUARDED_BY(ledger_.lock) = INT32_MAX;  // the stock, the drops and the credit
  int64_t dropped_blocks_ ABSL_GUARDED_BY(ledger_.lock) = 0;
  std::atomic<BlockCount> evicted_ = 0;  // changed only under the lock
  News news_ ABSL_GUARDED_BY(ledger_.lock);
  std::vector<Shelf> shelves_ ABSL_GUARDED_BY(ledger_.lock);
  std::vector<Holding*> blanks_
      ABSL_GUARDED_BY(ledger_.lock);  // one for each block, so that no take lacks one
  std::vector<Drop> drops_ ABSL_GUARDED_BY(ledger_.lock);
  Terms terms_ ABSL_GUARDED_BY(ledger_.lock);
};

}  // namespace tenure::worker
