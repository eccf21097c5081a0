// Follows one device from its requests and replies, and judges each against the promises.
// It shares no logic with the device, the library or the audit.
#pragma once

#include <absl/hash/hash.h>

#include <unordered_map>

#include "alibis.h"
#include "core/protocol/layout.h"
#include "core/protocol/offer_body.h"
#include "device/log/record.h"

namespace tenure::sim {

struct Caller {
  Identity identity;
  Pid pid{};
};

// A CAS that gave a block to a worker.
struct Win {
  Identity identity;
  Block block{};
  uint64_t serial = 0;  // among all the changes to this device's table
  Time when{};
  Word word;
};

enum class Gain : uint8_t { kIncarnation, kFreeBlock, kGift, kPledged, kRenewal, kBlanking };

class Witness {
 public:
  static constexpr Duration kRecount = 20ms;  // by then a device has counted the blocks past its capacity

  Witness(Scheduler& scheduler, Alibis& alibis, BlockCount blocks)
      : scheduler_(scheduler), alibis_(alibis), layout_(blocks) {}

  void new_memory(DeviceIndex index, DeviceId id);
  void observe(const Caller& caller, Op op, ByteView request, const ReplyView& reply);
  // A step of a sweep names no words, so they come from its log. Server::audit compares the table with that.
  void swept(const Caller& caller, std::span<const log::Record> logged, BlockCount freed);

  // The device has turned this party away as a twin, which fences its incarnation.
  void fenced_at_the_gate(const Identity& who, FenceCause cause) { fence(who.head, who.incarnation, cause); }

  // A worker was told that it holds the block. Each win backs one claim.
  std::optional<Win> acknowledge(const Caller& worker, Block block);
  // It has let go, or died.
  void disown(const Win& win);
  // It holds the block again, since its give was refused.
  void keep(const Win& win);
  // A hand-over begun at `since` was acknowledged, so the block is not freed until some worker has been told
  // that it holds it.
  void promise(const Win& given, Time since, Duration lifetime);
  bool stands(const Win& win) const { return table_[raw(win.block)].serial == win.serial; }
  bool has_memory_of(const Win& win) const { return id_ == win.identity.device; }

  bool is_fenced(const Identity& who) const;
  // How its incarnation ended, if it has.
  struct End {
    Time when{};
    FenceCause cause{};
  };
  std::optional<End> end_of(const Identity& who) const;
  // Fenced, or as good as: its key is revoked, which a fence follows, or the device is removed.
  bool is_shut_out(const Identity& who) const;
  // The head's live incarnation, as its agent.
  std::optional<Identity> live(Head head) const;
  BlockCount blocks_of(Head head) const;
  // The last value that a CAS put there, outside the table.
  uint64_t value_at(Address address) const;
  Word word(Block block) const { return table_[raw(block)].word; }
  // The first block that is neither free nor known to a live worker as its own.
  std::optional<Block> first_leak(bool but_for_offers = false) const;
  uint64_t last_change(Block block) const { return table_[raw(block)].serial; }
  // The largest claim that the blocks could serve which have been free since before then.
  BlockCount room(bool contiguous, Time since = Time::max()) const;
  bool any_offered() const;
  uint64_t accesses_rejected() const { return accesses_rejected_; }

  // Whether a held block past the capacity has had data since before then.
  bool has_data_past_capacity(Time since) const;

  // A live incarnation began, or a block became its own.
  std::function<void(Head, Gain)> on_gain;
  BlockCount capacity = 0;
  BlockCount promised = 0;  // the highest that it has been without overcommit
  bool removed = false;     // from the pool

 private:
  struct Promise {
    Time since{};
    Time until{};
  };
  struct Cell {
    Word word;
    uint64_t serial = 0;
    uint64_t previous = 0;
    std::optional<Identity> holder;  // acknowledged, and not let go
    std::optional<Promise> promised;
    Time changed{};
    bool written = false;
    Time filled = Time::max();  // by the first store since it changed
  };
  struct Tenancy {
    Incarnation incarnation{};
    bool live = false;
    uint32_t key_generation = 0;
    Time attached{};
    Time last_beat{};
    uint64_t beat = 0;
    Pid beaten_by{};
    Time revoked = Time::max();  // when its key was
    Time offers_spoilt{};        // when an acceptor last ended, or the operator last cut one short
    BlockCount blocks = 0;
    std::array<Epoch, kMaxSlots> opened_epochs{};
    std::array<Epoch, kMaxSlots> fenced_epochs{};
  };

  // A record that is `writing`. Its offer counts against the quota whole, from its first word.
  struct Making {
    Owner offeree;
    bool by_worker = false;
    std::vector<offers::Item> items;
    uint32_t to_come = 0;  // once it has begun
  };

  // A grant may reach its caller after a fence, when a later tenancy of that process has won the block again.
  using WinKey = std::tuple<Pid, DeviceId, Incarnation, Epoch, Block>;
  static WinKey key_of(const Caller& worker, Block block) {
    return {worker.pid, worker.identity.device, worker.identity.incarnation, worker.identity.epoch, block};
  }

  void beat(const Caller& caller, uint64_t value);
  void note_policy(Head head);
  void access(const Caller& caller, const Range& range);
  void cases(const Caller& caller, ByteView request, ByteView misses);
  void change(const Caller& caller, Block block, Word before, Word after, bool chained);
  void note_body(const Identity& who, ByteView request);
  Making* offer_awaiting(const Identity& who, Block block, Word offered);
  void attach(const Identity& agent, Incarnation incarnation);
  void fence(Head head, Incarnation incarnation, FenceCause cause);
  void fence_workers(Head head, Incarnation incarnation);
  void fence_slot(Identity who, const SlotCommand& command, bool for_silence = false);
  bool is_taking_an_offer(const Identity& worker) const;
  Tenancy* tenancy_named(Owner owner);

  Scheduler& scheduler_;
  Alibis& alibis_;
  const Layout layout_;
  DeviceIndex index_{};
  DeviceId id_{};
  std::vector<Cell> table_;
  std::map<Head, Tenancy> heads_;
  std::map<std::tuple<DeviceId, Head, Incarnation>, End> ends_;
  std::map<Address, uint64_t> values_;
  std::map<Address, Making> making_;                          // by record
  std::unordered_map<WinKey, Win, absl::Hash<WinKey>> wins_;  // they outlive the memory
  uint64_t changes_ = 0;
  uint64_t accesses_rejected_ = 0;
};

}  // namespace tenure::sim
