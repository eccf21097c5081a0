// Who believes that it holds each block, kept by the workers themselves and sharing nothing with the library.
//
// A worker enters a block after the grant and strikes it out before the release, so the ledger's span lies
// inside the true one, and two entries that overlap really were two holders.
//
// A paused or cut-off holder cannot know that it was fenced. Its entries stay, and it may even enter a grant
// that it reads on waking over the next owner's. So a clash proves nothing yet, and the finder only notes it.
// The verdict comes at the end, when the times of all the fences are known.
#pragma once

#include <atomic>
#include <map>

#include "bench/shared_memory.h"
#include "bench/workload.h"
#include "core/protocol/word.h"

namespace tenure::bench {

// One worker process under one incarnation of one device. Its claims all stand or fall together.
// A time of zero means "never".
struct alignas(128) Life {
  struct Name {
    uint32_t worker = 0;
    uint32_t wipes = 0;  // of the device, before this life
    Incarnation incarnation{};
    Head head{};
    Slot slot{};
    DeviceIndex device{};
  };

  // Its worker writes these.
  Name name;
  std::atomic<bool> named;
  std::atomic<bool> given_up;     // it was told that its claims are lost
  std::atomic<BlockCount> held;   // from each grant until its release is answered
  std::atomic<Instant> wrote_at;  // when it sent the latest write that succeeded

  // Another life's entry has replaced one of this life's, which must be made again before leaks are counted.
  alignas(64) std::atomic<bool> displaced;

  // The coordinator writes these.
  std::atomic<Instant> lapsed_at;  // its process was killed, or it was last seen unfenced
  std::atomic<Instant> fenced_at;
  std::atomic<Instant> vacated_at;  // when its blocks count as room again

  bool ended() const { return lapsed_at.load() != Instant() || fenced_at.load() != Instant(); }
  bool stands() const { return named && !given_up && !ended(); }
  Owner owner() const { return Owner::holder(name.head, name.incarnation, name.slot); }
};

enum class LifeId : uint32_t { kNone };

// Two lives believed that they held the same blocks.
struct Clash {
  LifeId finder{};
  LifeId earlier{};
  Instant first_at;
  Instant last_asked_at;  // when the finder sent the latest of those claims
  BlockCount blocks = 0;
};

struct Breaches {
  uint64_t double_holds = 0;   // blocks
  uint64_t fenced_writes = 0;  // lives that wrote after their fence
  uint64_t claims_taken = 0;   // lives that lost their claims with no fence
};

class HolderLedger {
 public:
  explicit HolderLedger(BlockCount blocks, const std::string& path = {});

  std::string path() const { return memory_.path(); }
  void populate() const { SharedMemory::populate(std::as_bytes(holders_)); }

  LifeId begin(const Life::Name& name);
  Life& operator[](LifeId id) const { return lives_[raw(id)]; }
  std::span<Life> lives() const { return lives_.subspan(1, counts().lives); }
  std::span<const Clash> clashes() const { return clashes_.first(counts().clashes); }

  void enter(LifeId life, std::span<const PoolBlock> blocks, Instant asked_at = {});
  void enter_again(LifeId life, std::span<const PoolBlock> blocks);  // those that it was displaced from
  void strike(LifeId life, std::span<const PoolBlock> blocks);

  LifeId holder(PoolBlock block) const { return holders_[block]; }
  // By block, as the table should have it: the holders whose lives stand.
  std::vector<Owner> owners() const;
  // REQUIRES: every life that was fenced or killed says so.
  Breaches breaches() const;

 private:
  struct Used {
    std::atomic<uint32_t> lives;
    std::atomic<uint32_t> clashes;
  };

  static constexpr size_t kMostKept = 1 << 23;  // of each; memory is taken only as they are used
  // Of a device's time, once it is converted to ours.
  static constexpr Duration kClockError = 200us;

  Used& counts() const { return memory_.array<Used>(0, 1)[0]; }
  void note_clash(LifeId finder, LifeId earlier, Instant asked_at);

  SharedMemory memory_;
  std::span<Life> lives_;  // the counts lie in place of the first
  std::span<Clash> clashes_;
  std::span<std::atomic<LifeId>> holders_;
  std::map<std::pair<LifeId, LifeId>, Clash*> own_clashes_;  // those that this process found
};

// The blocks on which the two disagree, either way.
BlockCount count_leaks(std::span<const Owner> table, std::span<const Owner> believed);

}  // namespace tenure::bench
