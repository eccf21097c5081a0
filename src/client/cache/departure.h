// Empties the cache of a drained host, once the other members have had the chance to take its shared values.
#pragma once

#include "client/cache/sharing/lender.h"
#include "client/cache/store.h"
#include "core/protocol/drain_report.h"
#include "core/protocol/grant.h"

namespace tenure::cache {

class DrainReporter {
 public:
  DrainReporter(Worker& worker, const Index& index);

  const DrainReport& report() const { return index_.header().drains; }
  // Of the host's latest drain. It is the same under the next keeper.
  uint32_t drain_id() const { return static_cast<uint32_t>(index_.header().id) + report().host_drains; }
  // Call it before the blocks in question are released, since a command reads it once they are free.
  void change(absl::FunctionRef<void(DrainReport&)> edit);
  // To be called a few times a second.
  void tend();

 private:
  Worker& worker_;
  const Index& index_;
  Grant grant_;
  int repeats_ = 0;
};

class Departure {
 public:
  Departure(Worker& worker, Store& store, Lender& lender, DrainReporter& reporter)
      : worker_(worker), store_(store), lender_(lender), reporter_(reporter) {}

  // No room may be reserved from then on.
  void begin();
  void begin_if_drained();
  bool is_under_way() const { return since_.has_value(); }
  // Ends it if the host is no longer drained. True if it goes on.
  bool recheck();
  // At the last, all blocks go back.
  void step();
  // Notes the counts so far, for the next keeper. REQUIRES: the lender has stopped.
  void suspend();

 private:
  void erase_cleared();
  void note(const Will::Tally& tally, bool has_ended);
  void end(const Will::Tally& tally);
  Will::Tally noted() const;

  Worker& worker_;
  Store& store_;
  Lender& lender_;
  DrainReporter& reporter_;
  const Instant started_ = Instant::clock::now();
  std::optional<Instant> since_;
  std::shared_ptr<BequestNews> bequest_;             // once the last writers have finished
  uint32_t unshared_ = reporter_.report().unshared;  // values that have made way for it
  Instant turned_at_ = started_;
};

}  // namespace tenure::cache
