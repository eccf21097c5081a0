// One run, from starting its processes to the verdict. Destroying it ends them all and cleans up.
#pragma once

#include "bench/contents.h"
#include "bench/demand.h"
#include "bench/scratch.h"
#include "bench/testbed.h"

namespace tenure::bench {

// Some of a workload's hosts, on a cluster that is already running.
struct Part {
  std::filesystem::path dir;
  std::vector<Head> heads;
  DeviceTime start;
};

// A signal asked the run to stop.
struct Interrupted {
  int signal = 0;
};

// REQUIRES: net::block_stop_signals() ran before any thread began.
class Coordinator {
 public:
  Coordinator(const Workload& workload, const RunOptions& options, std::optional<Part> part = {});
  ~Coordinator() { processes_.kill_all(); }  // first, so that the audit has no more to follow

  // Throws Interrupted, or an error if a process ends by itself. The workers go on holding their claims.
  Results run();
  // Waits for a signal or for `limit`, and lets the workers release what they hold.
  void linger(Duration limit);

  const HolderLedger& ledger() const { return ledger_; }
  const std::vector<Owner>& table() const { return table_; }  // at the end; empty if the target has none

 private:
  void start_workers();
  void settle(Results& results);
  bool workers_are(Stage stage) const;
  // False if `limit` came first.
  bool wait(Instant limit, const std::function<bool()>& done);
  void turn(Instant until);

  const BlockedSignals stops_{SIGINT, SIGTERM};
  const Workload& workload_;
  const RunOptions options_;
  const std::optional<Part> part_;
  const Demand demand_;
  const Scratch scratch_;
  const Board board_;
  const HolderLedger ledger_;
  const Contents contents_;
  net::Loop loop_;
  Processes processes_;
  const RunContext context_;
  std::unique_ptr<Testbed> testbed_;
  std::vector<uint32_t> workers_;
  std::vector<BlockCount> device_blocks_;
  std::vector<Owner> table_;
  Instant checked_at_;
};

}  // namespace tenure::bench
