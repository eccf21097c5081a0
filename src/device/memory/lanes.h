// Which lanes have a request in flight, so that a fence can wait for them without a lock that all share.
//
// A request enters its section and then reads who is live. A fence changes who is live and then reads the
// sections. All four steps are sequentially consistent, so one of the two sees the other.
#pragma once

#include "device/memory/device.h"
#include "device/memory/sync.h"

namespace tenure::device {

class Lanes {
 public:
  // Whose fence must wait for a section: one head's, or everyone's because a CAS may name anybody.
  enum class Concern : uint16_t { kEveryone = 0xffff };
  static Concern concern_of(Head head) { return static_cast<Concern>(raw(head) + 1); }

  // Inside one, never wait for a fence, for a head's mailbox or for room in the log.
  class Section {
   public:
    Section(Lanes& lanes, Lane lane, Concern concern)
        : state_(lanes.lanes_[raw(lane)].state), idle_(state_.load(std::memory_order_relaxed)) {
      state_.store(idle_ | raw(concern));
    }
    Section(const Section&) = delete;
    ~Section() { state_.store(idle_ + kPassed, std::memory_order_release); }

   private:
    std::atomic<uint64_t>& state_;
    uint64_t idle_;
  };

  // The lane's open section now concerns that one too. It must then read who is live, as if it had just
  // begun.
  void widen(Lane lane, Concern concern) {
    std::atomic<uint64_t>& state = lanes_[raw(lane)].state;
    state.store((state.load(std::memory_order_relaxed) & ~(kPassed - kSecond)) | raw(concern) * kSecond);
  }

  // Returns once the sections of that concern which were open at the call have ended. REQUIRES: not in one.
  void drain(Concern concern) const {
    for (const LaneState& lane : lanes_) {
      const uint64_t seen = lane.state.load();
      const auto theirs = static_cast<Concern>(seen);
      if (theirs == Concern{}) continue;
      if (theirs == concern || static_cast<Concern>(seen / kSecond) == concern ||
          theirs == Concern::kEveryone || concern == Concern::kEveryone) {
        wait_until([&] { return lane.state.load() / kPassed != seen / kPassed; });
      }
    }
  }

 private:
  static constexpr uint64_t kSecond = 1 << 16;
  static constexpr uint64_t kPassed = kSecond * kSecond;
  struct alignas(2 * kLineBytes) LaneState {
    std::atomic<uint64_t> state = 0;  // the sections passed, above the open one's two concerns
  };
  std::array<LaneState, kMaxLanes> lanes_;
};

}  // namespace tenure::device
