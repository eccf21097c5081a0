// Finds blocks for claims: chooses a device, searches it, retries after lost races, and refuses.
//
// A claim that finds its candidates at hand needs only `take_candidates`, one pass of CASes and `sent`.
// Every other claim goes to `carry_on`.
#pragma once

#include <map>

#include "client/worker/back/device_choice.h"
#include "client/worker/back/want.h"
#include "client/worker/call.h"
#include "client/worker/middle/backlog.h"
#include "client/worker/router.h"
#include "core/runtime/job.h"

namespace tenure::worker {

struct ClaimOrder {
  BlockCount blocks = 0;
  bool contiguous = false;  // never for a single block
  bool wait = false;        // for room, instead of being refused
  Instant began;
  Instant deadline;
  bool for_reserve = false;    // so if it is refused, nobody is asked to make room for it
  bool counts_refusal = true;  // false if its caller may try again, and so does the counting
};

// Blocks of one device that are mine, as `DeviceSession` uses the word.
struct WonBlocks {
  std::shared_ptr<DeviceTenancy> tenancy;
  Entries entries;
};

// A pass over a claim's candidates that has been answered, and has missed some or found the session lost.
struct FirstPass {
  size_t device = 0;
  std::shared_ptr<DeviceTenancy> tenancy;
  Entries entries;  // each with the word that it won or saw
  std::vector<Miss> misses;
};

class Claimer {
 public:
  // Its work counts among `jobs`, which must be destroyed before it is.
  Claimer(Runtime& runtime, Router& router, Jobs& jobs, bool is_cache = false)
      : runtime_(runtime), router_(router), jobs_(jobs), want_(is_cache) {}

  // Appends all of the order's candidates to `out`, makes them mine, and returns their device. If they are
  // not at hand, it does nothing. The caller sends their CASes at once, and then calls `sent`.
  std::optional<size_t> take_candidates(const ClaimOrder& order, Entries& out);
  // Lets the search for later claims' candidates travel behind those CASes.
  void sent(size_t device, Instant now) {
    if (choice_.is_current(device)) router_.tenancy(device)->search.look_ahead(now);
  }

  // Answers by the order's deadline. It keeps or gives back whatever `first` won. A claim whose first pass is
  // stuck on a silent device comes here without it, and its caller gives back what that pass wins.
  Cancel carry_on(const ClaimOrder& order, Done<WonBlocks> done, std::optional<FirstPass> first = {});

  // Call it after the router has had a new grant.
  void regranted();
  // Lets the claims that wait for a late device try the others as well.
  void look_for_silence();
  // Ends the claims that are not under way, and lets no other be granted.
  void close();

  const Status& obstacle() const { return obstacle_; }  // why some device has given no tenancy
  Jobs& jobs() { return jobs_; }

 private:
  // One claim, which may come to have attempts under way on several devices. The first to succeed answers it.
  struct Claiming {
    Claiming(const ClaimOrder& asked, Done<WonBlocks> done) : order(asked), call(std::move(done)) {}
    Need need() const { return {order.blocks, order.contiguous, since}; }

    const ClaimOrder order;
    Instant since = order.began;  // of this round of the devices
    OpenCall<WonBlocks> call;
    DeviceSet tried;
    DeviceSet under_way;
    std::optional<Failure> refusal;
    std::optional<Error> waited_out;  // the latest refusal of a claim that waits
    Runtime::Timer end_of_wait;
    bool gave_way = false;
    bool watched = false;
    size_t refused_by = 0;          // the last device that did
    unsigned quota_moves_left = 3;  // another of the host's workers may take what was moved
    bool moving_quota = false;
    bool weighed = false;
    bool queued = false;  // among the waiting
  };

  using Waiting = std::multimap<Instant, std::shared_ptr<Claiming>>;  // by when they began

  Job weigh_devices(std::shared_ptr<Claiming> claiming, size_t device);
  void route(const std::shared_ptr<Claiming>& claiming);
  void refuse(const std::shared_ptr<Claiming>& claiming);
  Job move_quota(std::shared_ptr<Claiming> claiming);
  void retry_waiting();
  void retry_later();
  void retry(const std::shared_ptr<Claiming>& claiming);
  void watch(const std::shared_ptr<Claiming>& claiming);
  void look_soon();
  Job attempt(std::shared_ptr<Claiming> claiming, FirstPass pass);

  Runtime& runtime_;
  Router& router_;
  Jobs& jobs_;
  WantSignal want_;
  DeviceChoice choice_{router_};
  Waiting waiting_;  // for room
  Duration pause_{};
  Instant contested_until_;
  std::optional<Runtime::Timer> next_retry_;
  Backlog<Claiming> parked_;   // until there is a tenancy, or a device answers
  Backlog<Claiming> watched_;  // under way, in case their device falls silent
  DeviceSet answered_;         // at the last look
  DeviceSet relied_on_;        // the devices that were prompt at the last look, or have had a claim since
  std::optional<Runtime::Timer> next_look_;
  Status obstacle_ = Status::kBroken;
  bool closed_ = false;
};

}  // namespace tenure::worker
