// Carries out a plan of faults, and tells the workers and the ledger whom they hit.
#pragma once

#include <spdlog/logger.h>

#include "bench/rig.h"

namespace tenure::bench {

class Injector {
 public:
  Injector(const Venue& venue, Rig& rig, const std::vector<Blow>& plan);

  // Times count from the start. Duration::max() once every fault has let go.
  Duration next_due() const;
  void advance(Duration time);
  size_t standing() const { return standing_.size(); }

 private:
  void inflict(std::span<const Blow> blows);
  void note(const Blow& blow, std::string_view what);
  void relieve(const Blow& blow);
  void bury(std::span<const Member> killed, Instant time);
  void vacate_orphans();
  std::vector<uint32_t> workers_hit_by(const Blow& blow) const;
  std::vector<Member> processes_of(const Blow& blow) const;

  const Venue venue_;
  Rig& rig_;
  const std::shared_ptr<spdlog::logger> notes_;  // for reading beside the processes' output
  std::vector<Blow> plan_;
  size_t next_ = 0;
  std::multimap<Duration, Blow> standing_;  // by when they let go
  std::vector<unsigned> holds_;             // by worker: the faults that hit it now
  std::vector<Life*> orphans_;              // of killed workers whose slots are not yet fenced
};

}  // namespace tenure::bench
