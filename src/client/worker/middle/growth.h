// How a worker that evicts changes its size in a full pool.
//
// Once it has met a limit it has a *ceiling*, and its inserts only renew. While they go on, an order in the
// background claims what its share allows, and leaves the blocks in the outbox as if they had been victims.
// So a slow device or a lost race delays growth, and no insert. The ceiling goes when there is ample
// room, or when the inserts stop.
#pragma once

#include "client/worker/back/room.h"
#include "client/worker/middle/order.h"

namespace tenure::worker {

class Claimer;

class Growth {
 public:
  // `changed` runs when the outboxes have gained blocks.
  Growth(Claimer& claimer, Router& router, Room& room, HoldingLedger& ledger, Runtime::Callback changed)
      : claimer_(claimer), router_(router), room_(room), ledger_(ledger), changed_(std::move(changed)) {}

  // What the worker may hold before its orders stop searching. It is never the ground for a refusal.
  std::optional<BlockCount> ceiling();
  // The devices that are not prompt have had no say, so it ends if one of them becomes so.
  void set_ceiling(BlockCount blocks);
  void lost_race(size_t device, const Order& order);
  void devices_changed();

  // An insert of scattered blocks. The ceiling stays while one is under way.
  void begin_insert(BlockCount blocks) { inserting_ += blocks; }
  void end_insert(BlockCount blocks, bool granted);
  BlockCount inserting() const { return inserting_; }
  // Inserts or takes have had that many.
  void count(BlockCount blocks, BlockCount largest);
  // Inserts have been granted under this ceiling, so it has been following the devices. Or they are so slow
  // that to ask them all would only make them slower.
  bool is_watching() { return ceiling() && (watching_ || router_.is_congested()); }
  // Leaves blocks that are mine for the next inserts, and returns how many may stay.
  BlockCount keep(DeviceTenancy& tenancy, std::span<const TableEntry> entries);
  void note_victims(BlockCount blocks) { lump_ = blocks; }  // of one insert
  // How many blocks the outboxes keep for the next inserts.
  BlockCount most_spare() const;
  void note_drop();
  BlockCount surplus();  // of those that they hold. The caller frees it
  bool keeps_spare(size_t device);

  // The devices that are not worth a try, for an order whose customer can evict instead.
  DeviceSet shunned(DeviceSet tried) const;

 private:
  Duration ahead() const;
  // An order on a late device holds up no other.
  DeviceSet awaited() const { return ordered_on_ & router_.usable(); }
  void step();
  void pause(Duration least, Duration took);
  std::optional<size_t> choose(BlockCount blocks) const;
  void order(size_t device, BlockCount blocks);
  void look_around();
  bool is_ample(size_t device) const;
  BlockCount free_on(size_t device) const { return room_.choice().free_on(device, room_.outlook()); }

  Claimer& claimer_;
  Router& router_;
  Runtime& runtime_ = router_.runtime();
  Room& room_;
  HoldingLedger& ledger_;
  const Runtime::Callback changed_;

  std::optional<BlockCount> ceiling_;
  Instant until_;
  Instant trusted_until_ = Instant::min();  // a refusal outweighs the counts of free blocks
  DeviceSet unasked_;
  bool watching_ = false;
  BlockCount inserting_ = 0;
  Instant keeps_until_ = Instant::min();
  Instant drops_until_ = Instant::max();
  struct Oldest {
    std::pair<Block, Word> entry{};
    Instant until;
  };
  std::array<Oldest, kMaxDevices> oldest_spare_{};

  double pace_ = 0;  // of inserts, in blocks a second
  Instant counted_at_;
  Duration order_took_{};
  BlockCount aim_ = 0;      // of spare blocks, while it may grow
  BlockCount lump_ = 0;     // that last came, by an order or from an insert's victims
  BlockCount largest_ = 0;  // of the latest
  DeviceSet ordered_on_;
  std::array<BlockCount, kMaxDevices> ordered_{};
  DeviceSet failed_;  // since it last found no device to try
  std::optional<Runtime::Timer> pause_;
};

}  // namespace tenure::worker
