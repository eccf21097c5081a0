// A program's reads and writes: checks them, finds their devices, and starts a transfer on each.
#pragma once

#include <set>

#include "client/worker/middle/transfer.h"
#include "client/worker/router.h"
#include "tenure/permit.h"

namespace tenure::worker {

struct Access {
  Holding* holding = nullptr;
  uint64_t offset = 0;
  Buffer buffer;
};

// Each call throws std::invalid_argument before anything is sent, and then drops `done`.
class Accesses {
 public:
  Accesses(const Router& router, HoldingLedger& ledger, const bool& closed)
      : router_(router), ledger_(ledger), closed_(closed) {}

  Cancel access(const Handle& handle, uint64_t offset, Buffer buffer, Duration timeout, Done<> done);
  // Each succeeds or fails on its own, and the answer comes when all have.
  Cancel access_many(std::span<const Access> accesses, Duration timeout,
                     Done<std::vector<Result<>>> done) const;
  // A load may read any block of the host, but a store reaches only this worker's claims.
  Cancel access_raw(uint64_t pool_address, Buffer buffer, Duration timeout, Done<> done) const;
  // Throws unless those bytes lie within one device that the worker knows of.
  size_t checked_device_at(uint64_t pool_address, uint64_t length) const;
  // A `patient` call times out only once a device has moved none of this worker's data for `timeout`.
  // If runs on several devices fail, the answer is that of the device which the list names first.
  Cancel access_permitted(std::span<const PermitRun> runs, const Buffer& buffer, Duration timeout,
                          Done<> done, bool patient = false) const;

 protected:
  // For when the worker has a new grant, or has been closed.
  void resume_accesses();
  ~Accesses() = default;

 private:
  // A packet is about to leave on that device's link for claims, so a request that joins it costs little.
  virtual void ride(size_t device) = 0;

  class Deferred;
  using Start = absl::AnyInvocable<Cancel(Duration left, Done<>)>;
  using Awaits = std::function<bool()>;
  // For a grant.
  struct Wait {
    Awaits lasts;
    Duration most{};
    std::function<Error()> in_vain;
  };

  // As when the device was away while the worker joined.
  bool awaits_tenancy(size_t device) const;
  bool may_be_ahead(const Permit& permit) const;
  Wait for_tenancy(size_t device) const;
  std::optional<Wait> wait_for(const Permit& permit) const;
  Cancel defer(Wait wait, Duration timeout, Done<> done, Start start) const;
  Deadline deadline_after(Duration timeout) const { return {router_.runtime().now() + timeout, timeout}; }
  // Nothing unless those bytes of the pool lie within one device.
  std::optional<size_t> device_at(uint64_t pool_address, uint64_t length) const;
  std::optional<size_t> device_of(const Permit& permit) const {
    return device_at(permit.block * kBlockBytes, kBlockBytes);
  }
  std::optional<Error> obstacle_to(const Permit& permit) const;

  const Router& router_;
  HoldingLedger& ledger_;
  const bool& closed_;
  mutable std::vector<std::shared_ptr<Deferred>> deferred_;
  mutable std::set<uint64_t> ungranted_eras_;  // each was awaited in vain once
};

}  // namespace tenure::worker
