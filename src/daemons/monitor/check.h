// The search for leaks: blocks that the table gives to a holder that does not know of them.
//
// Neither the table nor the workers hold still, so a block that no worker lists is only a suspect. It is
// cleared once its word changes or its worker lists it. It has leaked if its word, generation included, is
// the same before and after an answer that omits it from a worker with no call in progress, or after
// `patience`.
#pragma once

#include <stop_token>

#include "control/pool/replicas.h"
#include "core/net/loop.h"
#include "daemons/monitor/holdings.h"

namespace tenure::monitor {

enum class LeakKind : uint8_t {
  kForgotten,  // its worker lives, and does not list it
  kNoWorker,   // the agent has no worker in that slot
  kUnswept,    // its incarnation is fenced
};

struct Leak {
  Head head{};
  Slot slot{};
  LeakKind kind{};
  std::string worker;
  BlockCount blocks = 0;
  std::vector<Run> runs;
};

// A host, or with a slot one of its workers, that holds blocks and could not be asked about them.
struct Unasked {
  Head head{};
  std::optional<Slot> slot;
  std::string why;
  BlockCount blocks = 0;
};

struct Findings {
  BlockCount confirmed = 0;  // blocks that their workers listed
  std::vector<Leak> leaks;
  std::vector<Unasked> unasked;
  std::map<DeviceIndex, Status> unreached;

  bool complete() const { return unasked.empty() && unreached.empty(); }
};

struct CheckOptions {
  std::optional<Head> only;
  Duration patience = 10s;  // the promised time from a fence to free
  std::stop_token stop;     // ends it early, with findings that mean nothing
};

// Runs on a loop of its own. A host's credential will do if `options.only` is that host.
Findings check(net::Loop& loop, const cluster::Config& config, Credential credential, CheckOptions options);

}  // namespace tenure::monitor
