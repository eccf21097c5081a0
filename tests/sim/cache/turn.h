// What passes between the simulator and one of its programs. Only the program that has the turn runs.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <utility>

#include "../scheduler.h"

namespace tenure::sim {

inline constexpr pid_t kEveryProgram = 0;
inline constexpr size_t kMostMailBytes = 1024;

inline constexpr const char* kGuestName = "tenure-guest";  // its argv[0]
inline constexpr int kLine = 3;                            // its socket to the simulator

// To the program, before all else.
struct Setup {
  uint64_t seed = 0;
  Duration clock_lead{};         // of its machine's monotonic clock over the run's
  uint64_t give_way_odds = 0;    // at one point in so many, a thread lets others go first
  bool tells_evictions = false;  // see witness.h
  std::array<char, 96> ports{};  // a folder, in which Unix sockets stand in for TCP's
};

// To the program. The mail for its threads may follow.
struct Turn {
  Time now{};
  Duration stall{};        // for the thread that was ambushed in the last turn
  uint32_t ambush_in = 0;  // not 0: the turn ends at that many points from now, in the middle of some work
  int signal = 0;
  bool stirred = false;  // one of its descriptors may have become ready
};

// To the simulator. If mail follows, the rest is void and the turn goes on.
struct Report {
  // The other end of a socket.
  struct Peer {
    pid_t pid = kEveryProgram;
    bool only_read = false;  // which is news only to a program that waits for room to send
  };

  Time now{};
  Time next_wake{};
  bool ambushed = false;
  bool waits_for_room = false;
  uint32_t peers_used = 0;
  std::array<Peer, 16> peers{};
};

}  // namespace tenure::sim
