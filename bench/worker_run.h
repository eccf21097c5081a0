// The life of one worker process: it fills, runs the phases, and then holds its claims until told to quit.
#pragma once

#include "bench/load.h"

namespace tenure::bench {

class WorkerRun {
 public:
  WorkerRun(const WorkerJob& job, TargetClient& client, const Board& board, HolderLedger& ledger);

  // Returns when the board says to quit.
  void run();

 private:
  void fill();
  void refill();  // for a worker that starts while the phases run
  void drive(Instant start);
  void drain();
  void idle();
  // Waits for answers or for `until`. A worker that finds it has woken from a fault writes first of all.
  void wait(Instant until);

  const WorkerJob& job_;
  TargetClient& client_;
  const RunState& run_state_;
  WorkerState& seat_;
  const Demand demand_;
  Recorder recorder_;
  Holdings holdings_;
  const std::unique_ptr<Load> load_;
  Instant clear_at_;
  Instant awake_at_ = now();
};

// What `tenure-bench --worker FILE` does.
void run_worker(const WorkerJob& job);

}  // namespace tenure::bench
