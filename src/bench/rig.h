// Whatever the workers call: a cluster, the echo server, Valkey, or nothing.
#pragma once

#include "bench/board.h"
#include "bench/job.h"
#include "bench/plan.h"
#include "bench/results.h"
#include "cluster/config.h"
#include "net/loop.h"

namespace tenure::bench {

struct Options {
  Target target = Target::kTenure;
  cluster::Transport transport = cluster::Transport::kTcp;
  unsigned threads = 0;  // of the server; 0: its default
  unsigned server_cores = default_server_cores();
  bool encrypt = false;
  BlockCount reserve = 0;  // the most that each worker's reserve holds; 0 is none
  std::filesystem::path keep;
};

// What the parts of one run share.
struct Venue {
  const Workload& workload;
  const Options& options;
  const std::filesystem::path& folder;
  net::Loop& loop;
  Crew& crew;
  const Board& board;
  const Ledger& ledger;
};

// The base is the rig of `noop`, and of hosts that use a cluster which is not ours.
class Rig {
 public:
  virtual ~Rig() = default;

  // Whether workers may join. Called again and again until they may.
  virtual bool ready() { return true; }
  virtual void describe(Job& /*job*/) const {}

  // What a fault does besides signalling processes: just after they have stopped, and just before they go on.
  virtual bool suffers(const Blow& blow) const;
  virtual void inflict(const Blow& /*blow*/, Instant /*time*/) {}
  virtual void relieve(const Blow& /*blow*/) {}

  virtual void measure(Sample& /*sample*/) const {}
  // Whether it has finished recovering from the faults.
  virtual bool settled() const { return true; }
  // By block. Nothing if it keeps no table. Throws if it cannot be read.
  virtual std::optional<std::vector<Owner>> table() { return std::nullopt; }
  virtual void conclude(Results& /*results*/) {}
};

// Each starts its servers in `venue.crew`.
std::unique_ptr<Rig> start_tenure(const Venue& venue);
std::unique_ptr<Rig> start_valkey(const Venue& venue);
std::unique_ptr<Rig> start_echo(const Venue& venue);

// Throws std::invalid_argument if the peer cannot do what the workload asks.
void check_fits_valkey(const Workload& workload);

// What `tenure-bench --serve-echo` does: stands in for a device of the cluster until SIGTERM or SIGINT.
void serve_echo(const cluster::Config& config, unsigned device);

// Writes the cluster's files into `venue.folder`.
cluster::Config create_cluster(const Venue& venue);
void describe_cluster(const cluster::Config& config, Job& job);

}  // namespace tenure::bench
