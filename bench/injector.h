// Carries out a plan of faults, and tells the workers and the ledger whom they hit.
#pragma once

#include <spdlog/logger.h>

#include "bench/testbed.h"

namespace tenure::bench {

class Injector {
 public:
  Injector(const RunContext& context, Testbed& testbed, const std::vector<Injection>& plan);

  // Times count from the start. Duration::max() once every fault has let go.
  Duration next_due() const;
  void advance(Duration time);
  size_t standing() const { return standing_.size(); }

 private:
  void inflict(std::span<const Injection> injections);
  void note(const Injection& injection, std::string_view what);
  void relieve(const Injection& injection);
  void bury(std::span<const ProcessName> killed, Instant time);
  void vacate_orphans();
  std::vector<uint32_t> workers_hit_by(const Injection& injection) const;
  std::vector<ProcessName> processes_of(const Injection& injection) const;

  const RunContext context_;
  Testbed& testbed_;
  const std::shared_ptr<spdlog::logger> notes_;  // for reading beside the processes' output
  std::vector<Injection> plan_;
  size_t next_ = 0;
  std::multimap<Duration, Injection> standing_;  // by when they let go
  std::vector<unsigned> holds_;                  // by worker: the faults that hit it now
  std::vector<Life*> orphans_;                   // of killed workers whose slots are not yet fenced
};

}  // namespace tenure::bench
