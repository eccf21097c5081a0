// Tells a host's workers at once which permits a drop has ended, though the device hears of it only later.
//
// They share a file from their agent, with 8 bytes for each block. It is not mapped, so that it takes no
// address space, and a full file system kills nobody. Where it fails, the device alone judges. Any thread may
// use this.
#pragma once

#include <atomic>

#include "client/worker/front/holding.h"
#include "tenure/permit.h"

namespace tenure::library {

class DroppedPermits {
 public:
  // For one thread at a time.
  void use(Fd file);

  Permit issue(worker::Holding& holding, size_t index) const;
  // Ends the permits of a claim that is about to be dropped.
  void end(worker::Holding& holding) const;
  bool has(const Permit& permit) const;

 private:
  void put(uint64_t first_block, std::span<const uint64_t> marks) const;

  Fd file_;
  std::atomic<int> fd_ = -1;
};

}  // namespace tenure::library
