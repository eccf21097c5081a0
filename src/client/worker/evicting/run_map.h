// Where on one device a worker could make a run by giving up its own claims.
#pragma once

#include "client/worker/device_tenancy.h"
#include "core/protocol/gaps.h"

namespace tenure::worker {

class RunMap {
 public:
  // Reads the table, for runs of at least `shortest`. The `kept` blocks are the worker's, but no victim will
  // have them. None if the device did not answer.
  static Task<std::optional<RunMap>> read(std::shared_ptr<DeviceTenancy> tenancy, BlockCount shortest,
                                          std::vector<Block> kept);

  // The lengths of the runs of blocks that are free or the worker's.
  std::vector<int64_t> possible() const;
  // The same without the blocks that it still needs, or keeps for another insert.
  std::vector<int64_t> ready(const DeviceTenancy& tenancy) const;

 private:
  BlockCount shortest_ = 0;
  std::vector<Stretch> stretches_;
};

}  // namespace tenure::worker
