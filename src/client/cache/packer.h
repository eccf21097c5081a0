// Pays the store's debts, by copying what lies in the blocks that it has chosen to empty.
#pragma once

#include <future>

#include "client/cache/departure.h"

namespace tenure::cache {

class Packer {
 public:
  // Any thread may call `post`, also after this has ended. It has the keeper's thread run that work.
  using Post = std::function<void(std::function<void()>)>;
  Packer(Worker& worker, Store& store, Lender& lender, const Departure& departure, DrainReporter& reporter,
         Post post);

  // It never waits for a copy. True while there is more to do.
  bool step();
  // Waits for the values that are being copied, and leaves them where they were.
  void suspend() { end_packing(false); }

 private:
  void end_packing(bool moves);

  Worker& worker_;
  Store& store_;
  Lender& lender_;
  const Departure& departure_;
  DrainReporter& reporter_;
  const Post post_;
  uint64_t step_bytes_ = kBlockBytes;
  Instant packs_since_{};
  Bytes buffer_;  // for the copying thread
  std::future<Store::Packing> copying_;
};

}  // namespace tenure::cache
