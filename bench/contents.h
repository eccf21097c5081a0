// What whole claims are written with: windows on one pattern, which a run's processes share. So a write costs
// the generator no buffer and no work, and still comes from cold memory.
#pragma once

#include "bench/shared_memory.h"
#include "bench/workload.h"
#include "core/base/bytes.h"

namespace tenure::bench {

class Contents {
 public:
  // With no `path`, makes the pattern. Otherwise maps the one whose path() that is.
  explicit Contents(const Workload& workload, const std::string& path = {});

  std::string path() const { return memory_.path(); }

  // Of the claim with that stamp. Offsets and sizes are in whole words.
  ByteView of(uint64_t stamp, uint64_t offset, size_t size) const;
  bool matches(uint64_t stamp, uint64_t offset, ByteView bytes) const;

 private:
  size_t start_of(uint64_t stamp) const;

  size_t spread_;  // over which the windows begin
  size_t size_;
  SharedMemory memory_;
};

}  // namespace tenure::bench
