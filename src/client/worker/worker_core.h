// The worker's protocol logic: claims and releases, with no sockets, threads or clocks of its own.
// client/library/engine.h runs it for real programs, and the simulator runs it as it is.
//
// A callback runs exactly once, perhaps inside the call that took it, and must not call back in.
// Destroying the core sends nothing more. It answers some of the calls in progress and drops the rest;
// close it first to have them all answered. No Handle may outlive the runtime.
#pragma once

#include "client/worker/extents/extent_calls.h"
#include "client/worker/middle/direct_claims.h"
#include "client/worker/middle/transfer.h"
#include "client/worker/router.h"
#include "client/worker/tally.h"
#include "core/runtime/job.h"
#include "tenure/permit.h"
#include "tenure/request.h"

namespace tenure::worker {

using Outcomes = std::vector<Result<Handle>>;

class WorkerCore {
 public:
  explicit WorkerCore(Runtime& runtime, bool is_cache = false)
      : runtime_(runtime), router_(runtime), claimer_(runtime_, router_, jobs_, is_cache) {}
  ~WorkerCore();

  // The agent's latest word. Claims wait for the first.
  void update(const Grant& grant);

  // These throw std::invalid_argument, and then drop `done`.
  Cancel claim(ClaimRequest request, Duration timeout, Done<Handle> done);
  // Each is granted or refused on its own, and the answer comes when all have been.
  Cancel claim_many(std::span<const ClaimRequest> requests, Duration timeout, Done<Outcomes> done);
  Cancel access(const Handle& handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done);
  Cancel access_raw(uint64_t pool_address, Buffer buffer, Duration timeout, Done<> done);
  Cancel access_permitted(std::span<const PermitRun> runs, Buffer buffer, Duration timeout, Done<> done);
  // Lets these go, and puts the blocks that they hold behind one new handle.
  Result<Handle> join(std::span<Holding* const> holdings);

  // True if this call freed the blocks. After a timeout it goes on until they are free.
  void release(const Handle& handle, Duration timeout, Done<bool> done);
  // Answers how many of them this call freed, or with the first error. Null ones are passed over.
  void release_many(std::span<Holding* const> holdings, Duration timeout, Done<uint64_t> done);
  // For a release that nobody waits for. It leaves with the next request to its device, or after the hold.
  void release_later(const Handle& handle);
  Duration release_hold() const { return release_hold_; }
  void set_release_hold(Duration hold) { release_hold_ = hold; }
  // Sends those now.
  void send_releases();
  // Releases those of `blocks` that the handle holds, and answers how many. The others keep their offsets.
  void release_part(const Handle& handle, std::span<const PoolBlock> blocks, Duration timeout,
                    Done<BlockCount> done);

  ExtentCalls& extents() { return extents_; }

  // Releases everything, ends every call, and then calls `done`. Whatever is left at `timeout` is for the
  // agent to sweep.
  Job close(Duration timeout, Done<> done);

  const Router& router() const { return router_; }
  HoldingLedger& ledger() { return ledger_; }
  const HoldingLedger& ledger() const { return ledger_; }
  bool closed() const { return closed_; }
  Runtime& runtime() const { return runtime_; }
  Claimer& claimer() { return claimer_; }
  DirectClaims& direct_claims() { return direct_claims_; }
  WorkerTally& tally() { return tally_; }
  const WorkerTally& tally() const { return tally_; }
  Status obstacle() const { return claimer_.obstacle(); }  // why some device has given no tenancy
  // Not 0 while the table and the ledger may differ.
  size_t calls_in_progress() const;
  Jobs& jobs() { return jobs_; }

 private:
  // Throws unless those bytes of the pool lie within one device.
  size_t device_at(uint64_t pool_address, uint64_t length) const;
  void release_by(const Handle& handle, Instant deadline, Done<bool> done);
  Job inherit_accesses(Handle joined, Handle part);
  template <typename Freed>
  Job free_when_drained(Handle handle, Entries entries, Instant deadline, Done<Freed> done);

  Runtime& runtime_;
  Router router_;
  HoldingLedger ledger_;
  WorkerTally tally_;
  Duration release_hold_ = ReleaseQueue::kLongestHold;
  bool closed_ = false;
  Claimer claimer_;
  DirectClaims direct_claims_{router_, claimer_, ledger_, tally_, runtime_};
  ExtentCalls extents_{runtime_, router_, ledger_, jobs_};
  Jobs jobs_;
};

}  // namespace tenure::worker
