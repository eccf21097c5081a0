// Tells a host's workers at once which permits a drop or a release has ended, though the device hears of it
// only later.
//
// They share a file from their agent, with 8 bytes for each block. It is not mapped, so that it takes no
// address space, and a full file system kills nobody. Where it fails, the device alone judges. Any thread may
// use this.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "client/worker/front/holding.h"
#include "core/base/mutex.h"
#include "tenure/permit.h"

namespace tenure::library {

class DroppedPermits {
 public:
  // For one thread at a time.
  void use(Fd file);

  Permit issue(worker::Holding& holding, size_t index) const;
  // Ends the permits of a claim that is about to be let go, or of some of its blocks.
  void end(worker::Holding& holding) const {
    if (holding.permits != worker::Holding::Permits::kNone) end_all(holding);
  }
  void end(const worker::Holding& holding, std::span<const uint64_t> blocks) const;
  // Permits rest from the start of a give until it is refused. Once it may have succeeded, ending them could
  // overwrite the tombstone of a sibling that has accepted and dropped the block.
  void suspend(worker::Holding& holding) const;
  void resume(worker::Holding& holding) const;
  bool has(const Permit& permit) const;

 private:
  void end_all(worker::Holding& holding) const;
  void mark(const worker::Holding& holding, absl::FunctionRef<bool(uint64_t block)> named,
            bool revives = false) const;
  void put(uint64_t first_block, std::span<const uint64_t> tombstones) const;

  mutable Mutex mutex_;  // so that a claim's tombstones follow its `permits`
  Fd file_;
  std::atomic<int> fd_ = -1;
  std::atomic<int> refusal_ = 0;  // a sandbox's error for any write to the file
};

}  // namespace tenure::library
