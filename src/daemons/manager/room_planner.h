// Decides who gets the room in a full pool, and who is asked for blocks. It does no input or output.
//
// Two rules, and nothing is ever taken:
//  1. Room is kept for hosts that want more and are below their fair share. Hosts above theirs may not claim
//  it,
//     and are asked to make it, most over first.
//  2. Caches are asked to make room for any other worker's claim, in the pool or under their own host's
//  quota.
//     While such a claim waits, what the caches want counts for nothing.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "core/base/units.h"

namespace tenure::manager {

using BySlot = std::array<BlockCount, kMaxSlots>;

// A live host, over the devices that answered.
struct HostUsage {
  Head head{};
  uint32_t weight = 1;
  std::optional<BlockCount> quota;
  std::bitset<kMaxSlots> caches;
  bool waits = false;         // some claim of it does
  BySlot wants{};             // the size of each worker's refused claim
  std::vector<BySlot> owned;  // by device
};

struct DeviceUsage {
  BlockCount blocks = 0;  // 0 if it did not answer
  BlockCount free = 0;    // or about to be swept
};

struct PoolUsage {
  std::vector<DeviceUsage> devices;
  std::vector<HostUsage> hosts;
};

struct DevicePlan {
  BlockCount kept = 0;
  std::map<Head, BlockCount> ceilings;
  std::map<Head, BySlot> asks;  // how many blocks each worker is asked for
};

class RoomPlanner {
 public:
  // A worker that has not answered is asked again after this long.
  static constexpr Duration kAskAgain = 500ms;

  // By device. It is called about ten times a second, for as long as anybody wants more.
  std::vector<DevicePlan> plan(const PoolUsage& usage, Instant now);

 private:
  class Round;

  struct HostMemory {
    BlockCount held = 0;
    BlockCount held_live = 0;  // by workers that are not caches
    BlockCount gain = 0;       // in its last few rounds
    BlockCount live_gain = 0;
    bool wanted = false;
    bool wanted_live = false;
    Instant busy_until;  // it was refused once, and has gone on claiming and releasing since
  };
  struct OpenAsk {
    Instant when;
    BlockCount owned = 0;  // on all devices, since a worker may well release its blocks on another
    BlockCount amount = 0;
  };
  using Holder = std::tuple<size_t, Head, size_t>;  // device, head and slot

  Instant last_round_ = Instant::min();
  std::map<Head, HostMemory> hosts_;
  std::map<Holder, OpenAsk> open_asks_;
  // How many times the missing room is asked for. It doubles while nobody answers, so that workers that never
  // do cannot hide those that would.
  BlockCount reach_ = 1;
};

}  // namespace tenure::manager
