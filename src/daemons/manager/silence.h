// Which hosts have fallen silent. Silence is counted in polls, never on a clock, so that a stall of the
// manager or of the device adds one observation however long it lasts.
#pragma once

#include <memory>

#include "control/pool/policy.h"
#include "control/pool/read.h"

namespace tenure::manager {

inline constexpr Duration kPollInterval = 100ms;

// What one manager's Silences have heard of a host, on all devices.
struct Hearing {
  uint64_t beats = 0;
  bool given_up = false;  // it was fenced for silence while no device heard it, and none has since
};
using Hearings = std::array<Hearing, kMaxHeads>;

class Silence {
 public:
  // That managers have made so many polls, each a full interval after the last, since some time. One that
  // starts carries on from this, so a dead host is fenced however often they restart.
  struct Vigil {
    uint64_t polls : 20;
    uint64_t since_ms : 44;

    // How many of them, at least, came after `time`.
    int64_t polls_since(DeviceTime time) const;
  };

  explicit Silence(DeviceIndex index = {}, std::shared_ptr<Hearings> hearings = std::make_shared<Hearings>())
      : index_(index), hearings_(std::move(hearings)) {}

  // Returns the fences that are due. REQUIRES: `poll` was sent a full interval after the last one's reply.
  std::vector<Fence> observe(const control::Heads& poll);

  // After a reconnect, hosts may have been cut off as well, and get a new timeout. Their silence in all is
  // still bounded, or a dead host would live for as long as links kept breaking.
  void start_over();

  // What to store on the device after the last poll, if this manager knows of a longer silence than that
  // shows.
  std::optional<Vigil> news() const { return news_; }

  // Whose agents to ring after the last poll, since they may be resting when they should not.
  const std::vector<Head>& to_wake() const { return to_wake_; }

  bool suspects_network() const { return mass_; }
  bool suspects_congestion() const { return congested_; }

 private:
  struct Watched {
    Tenancy<Incarnation> tenancy;
    uint64_t beat = 0;
    int64_t lateness = 0;   // rises with each beat that came late, and falls with each poll
    int64_t rest = 0;       // the polls that its last beat asked for. The next two begin that far below 0
    int64_t quiet = -rest;  // polls since its last beat, or since the count started over
    int64_t quiet_in_all = -rest;  // polls since its last beat, but for those in a grace
    uint64_t beats_anywhere = 0;
    int64_t unheard = 0;  // polls since that changed
    bool woken = false;
  };

  DeviceIndex index_;
  std::shared_ptr<Hearings> hearings_;
  std::vector<Head> to_wake_;
  DeviceId device_{};
  std::vector<Watched> heads_;
  bool interrupted_ = false;  // the next poll may not come a full interval after the last
  std::optional<Vigil> news_;
  bool mass_ = false;
  bool congested_ = false;
};

}  // namespace tenure::manager
