// Whatever the workers call: a cluster, the echo server, Valkey, bare sockets, or nothing.
#pragma once

#include "bench/board.h"
#include "bench/job.h"
#include "bench/plan.h"
#include "bench/results.h"
#include "core/config/config.h"
#include "core/net/loop.h"

namespace tenure::bench {

struct RunOptions {
  Target target = Target::kTenure;
  cluster::Transport transport = cluster::Transport::kTcp;
  unsigned threads = 0;  // of the server; 0: its default
  unsigned server_cores = default_server_cores();
  unsigned light_cores = default_light_cores();  // if the workload has light hosts
  bool encrypt = false;
  unsigned stripes = 1;    // of copies and sockets
  BlockCount reserve = 0;  // the most that each worker's reserve holds, or kAutoReserve; 0 is none
  std::filesystem::path keep;
};

// What the parts of one run share.
struct RunContext {
  const Workload& workload;
  const RunOptions& options;
  const std::filesystem::path& folder;
  net::Loop& loop;
  Processes& processes;
  const Board& board;
  const HolderLedger& ledger;
};

// The base is the testbed of `noop`, and of hosts that use a cluster which is not ours.
class Testbed {
 public:
  virtual ~Testbed() = default;

  // Whether workers may join. Called again and again until they may.
  virtual bool ready() { return true; }
  virtual void describe(WorkerJob& /*job*/) const {}

  // What a fault does besides signalling processes: just after they have stopped, and just before they go on.
  virtual bool suffers(const Injection& injection) const;
  virtual void inflict(const Injection& /*injection*/, Instant /*time*/) {}
  virtual void relieve(const Injection& /*injection*/) {}

  virtual void measure(Sample& /*sample*/) const {}
  // Whether it has finished recovering from the faults.
  virtual bool settled() const { return true; }
  // By block. Nothing if it keeps no table. Throws if it cannot be read.
  virtual std::optional<std::vector<Owner>> table() { return std::nullopt; }
  virtual void conclude(Results& /*results*/) {}
};

// Each starts its servers in `context.processes`.
std::unique_ptr<Testbed> start_tenure(const RunContext& context);
std::unique_ptr<Testbed> start_valkey(const RunContext& context);
std::unique_ptr<Testbed> start_echo(const RunContext& context);
std::unique_ptr<Testbed> start_sockets(const RunContext& context);

// Throws std::invalid_argument if the peer cannot do what the workload asks.
void check_fits_valkey(const Workload& workload);

// What `tenure-bench --serve-echo` does: stands in for a device of the cluster until SIGTERM or SIGINT.
void serve_echo(const cluster::Config& config, unsigned device);

// Writes the cluster's files into `context.folder`.
cluster::Config create_cluster(const RunContext& context);
void describe_cluster(const cluster::Config& config, WorkerJob& job);

}  // namespace tenure::bench
