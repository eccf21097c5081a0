// The worker's protocol logic: claims and releases, with no sockets, threads or clocks of its own.
// library/engine.h runs it for real programs, and the simulator runs it as it is.
//
// A callback runs exactly once, perhaps inside the call that took it, and must not call back in.
// Destroying the client sends nothing more. It answers some of the calls in progress and drops the rest;
// close it first to have them all answered. No Handle may outlive the runtime.
#pragma once

#include "runtime/job.h"
#include "worker/claimer.h"
#include "worker/extent_calls.h"
#include "worker/router.h"
#include "worker/tally.h"
#include "worker/transfer.h"

namespace tenure::worker {

// Ties a raw access to one holding of its block, which may be another worker's on this host.
struct Condition {
  Word word;
  uint64_t era = 0;  // Port::era()
};

class Client {
 public:
  explicit Client(Runtime& runtime, bool is_cache = false)
      : runtime_(runtime), router_(runtime), claimer_(runtime_, router_, jobs_, is_cache) {}
  ~Client();

  // The agent's latest word. Claims wait for the first.
  void update(const Grant& grant);

  // These three throw std::invalid_argument, and then drop `done`.
  Cancel claim(BlockCount blocks, bool contiguous, Duration timeout, Done<Handle> done);
  Cancel access(const Handle& handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done);
  Cancel access_raw(uint64_t pool_address, Buffer buffer, Duration timeout, Done<> done,
                    std::optional<Condition> condition = {});

  // True if this call freed the blocks. After a timeout it goes on until they are free.
  void release(Handle handle, Duration timeout, Done<bool> done);
  // Releases those of `blocks` that the handle holds, and answers how many. The others keep their offsets.
  void release_part(const Handle& handle, std::span<const PoolBlock> blocks, Duration timeout,
                    Done<BlockCount> done);

  ExtentCalls& extents() { return extents_; }

  // Releases everything, ends every call, and then calls `done`. Whatever is left at `timeout` is for the
  // agent to sweep.
  Job close(Duration timeout, Done<> done);

  const Router& router() const { return router_; }
  const Ledger& ledger() const { return ledger_; }
  const Tally& tally() const { return tally_; }
  Status obstacle() const { return claimer_.obstacle(); }  // why some device has given no tenancy
  size_t calls_in_progress() const { return jobs_.size(); }
  Jobs& jobs() { return jobs_; }

 private:
  template <typename Freed>
  Job free_entries(Handle handle, Entries entries, Duration timeout, Done<Freed> done);

  Runtime& runtime_;
  Router router_;
  Ledger ledger_;
  Tally tally_;
  bool closed_ = false;
  Claimer claimer_;
  ExtentCalls extents_{runtime_, router_, ledger_, jobs_};
  Jobs jobs_;
};

}  // namespace tenure::worker
