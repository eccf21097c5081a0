// Keeps the head's DrainReport on the devices up to date, for the commands that wait for a drain.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/cache/counts.h"
#include "core/protocol/drain_report.h"
#include "core/protocol/grant.h"

namespace tenure::cache {

class DrainReporter {
 public:
  DrainReporter(Worker& worker, const Index& index, const EvictionCounts& evictions);

  const DrainReport& report() const { return index_.header().drains; }
  // Call one of these two before the blocks in question are released, since a command reads the report once
  // they are free.
  void change(absl::FunctionRef<void(DrainReport&)> edit);
  void flush();
  // Tells one device of the evictions that sets have made. True if it should be called again soon.
  bool hint();
  // To be called a few times a second.
  void tend();

 private:
  bool has_learnt(Duration patience);
  void count_evictions();

  Worker& worker_;
  const Index& index_;
  const EvictionCounts& evictions_;
  const bool has_past_ = report().host_drains > 0;
  std::optional<uint64_t> evicted_before_;  // by earlier keepers, once the devices have shown it
  uint64_t evicted_ = 0;  // by this one, but for what a leaving host drops, which has counts of its own
  uint64_t seen_ = 0;     // of `evictions_`
  Grant grant_;
  int repeats_ = 0;
  Instant hinted_at_{};
};

}  // namespace tenure::cache
