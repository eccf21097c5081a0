// Runs a workload's claims and releases against real devices and real placement, on a simulated clock.
// Nothing queues, so a claim's time is the round trips that placement cost it, and a seed repeats exactly.
//
//   placement_speed WORKLOAD ROUND_TRIP_MICROSECONDS [MOST_SECONDS_A_PHASE]
#include <fmt/core.h>

#include "bench/demand.h"
#include "client/worker/testing.h"
#include "control/pool/testing.h"

namespace tenure::worker {
namespace {

struct KindFigures {
  std::vector<Duration> grants;
  std::vector<Duration> refusals;
  uint64_t refused_with_room = 0;
};

struct Run {
  explicit Run(const char* file) : workload(bench::load_workload(file)), kinds(workload.kinds.size()) {}

  bench::Workload workload;
  control::TestPool pool;
  std::optional<bench::Demand> demand;
  std::optional<Instant> start;  // of the first phase
  std::vector<KindFigures> kinds;
  uint64_t operations = 0;
  BlockCount held = 0;
};

// The benchmark's mix of calls, for one worker.
class SimulatedWorker {
 public:
  SimulatedWorker(Run& run, uint32_t index, const Grant& grant)
      : run_(run),
        arrivals_(run.workload, *run.demand, index),
        targets_(run.workload, *run.demand, index),
        random_(index),
        kinds_(run.workload.kinds.size()),
        core_(run.pool) {
    core_.update(grant);
  }

  // Makes one claim towards the first phase's targets, of the kind that is furthest behind.
  bool fill() {
    const auto progress = [this](size_t kind) {
      return kinds_[kind].filled ? 2 : static_cast<double>(kinds_[kind].blocks) / targets_.at(0s, 0, kind);
    };
    size_t next = 0;
    for (size_t kind = 0; kind < kinds_.size(); ++kind) next = progress(kind) < progress(next) ? kind : next;
    if (kinds_[next].filled) return core_.calls_in_progress() > 0;
    const BlockCount blocks = draw_size(next);
    kinds_[next].filled = static_cast<double>(kinds_[next].blocks + blocks) > targets_.at(0s, 0, next);
    if (!kinds_[next].filled) claim(next, blocks, run_.pool.now());
    return true;
  }

  void call_when_due() {
    if (arrivals_.due() == Duration::max()) return;
    next_call_ = run_.pool.at(*run_.start + arrivals_.due(), [this] {
      call(arrivals_.due());
      arrivals_.advance();
      call_when_due();
    });
  }

  Traffic traffic() const { return core_.router().traffic(); }
  Jobs& jobs() { return jobs_; }

 private:
  struct HeldKind {
    std::deque<WonBlocks> claims;
    BlockCount blocks = 0;
    uint32_t burst_left = 0;
    bool claiming = false;
    bool filled = false;
    bool retrying = false;
  };

  BlockCount draw_size(size_t kind) {
    return random_.between(run_.workload.kinds[kind].min_blocks, run_.workload.kinds[kind].max_blocks);
  }

  void call(Duration due) {
    double point = 0;
    for (const bench::Kind& each : run_.workload.kinds) point += each.calls;
    point *= random_.unit();
    size_t kind = 0;
    while ((point -= run_.workload.kinds[kind].calls) >= 0) ++kind;
    HeldKind& held = kinds_[kind];
    if (held.burst_left == 0) {
      const size_t phase = run_.demand->second_at(due).phase;
      held.burst_left = random_.between(1, run_.workload.phases[phase].burst);
      held.claiming = static_cast<double>(held.blocks) < targets_.at(due, phase, kind);
    }
    --held.burst_left;
    if (held.claiming) return claim(kind, draw_size(kind), run_.pool.now());
    if (held.claims.empty()) held.burst_left = 0;
    if (!held.claims.empty()) release(kind, 0, {});
  }

  // An evictor's claim is timed from `first_asked`, over all its tries.
  void claim(size_t kind, BlockCount blocks, Instant first_asked, bool is_retry = false) {
    const bench::Kind& shape = run_.workload.kinds[kind];
    const Instant now = run_.pool.now();
    ++run_.operations;
    kinds_[kind].blocks += blocks;
    const Order order{blocks, shape.contiguous && blocks > 1, false, now, now + 10s};
    claim_blocks(core_, {blocks, order.contiguous}, 10s, [=, this, &shape](Result<WonBlocks> won) {
      if (is_retry) kinds_[kind].retrying = false;
      if (!won.ok()) return on_refused(kind, order, first_asked);
      run_.kinds[kind].grants.push_back(run_.pool.now() - first_asked);
      run_.held += blocks;
      if (!random_.chance(shape.pinned)) kinds_[kind].claims.push_back(std::move(won.value()));
    });
  }

  Job on_refused_later(size_t kind, BlockCount blocks) {
    co_await sleep(run_.pool, 0s);
    claim(kind, blocks, run_.pool.now(), true);
  }

  void on_refused(size_t kind, const Order& order, Instant first_asked) {
    HeldKind& held = kinds_[kind];
    const bench::WhenRefused next = run_.workload.kinds[kind].when_refused;
    const BlockCount margin = run_.workload.blocks / (order.contiguous ? 10 : 100);
    held.blocks -= order.blocks;
    held.filled = true;
    run_.kinds[kind].refusals.push_back(run_.pool.now() - order.began);
    run_.kinds[kind].refused_with_room += run_.held + order.blocks + margin < run_.workload.blocks ? 1 : 0;
    if (!run_.start) return;
    if (next == bench::WhenRefused::kEvict && !held.claims.empty()) release(kind, order.blocks, first_asked);
    if (next == bench::WhenRefused::kRetry && !std::exchange(held.retrying, true)) {
      on_refused_later(kind, order.blocks);
    }
  }

  Job release(size_t kind, BlockCount then_claim, Instant first_asked) {
    std::deque<WonBlocks>& claims = kinds_[kind].claims;
    const bench::Victim victim = run_.workload.kinds[kind].release;
    if (victim == bench::Victim::kRandom) std::swap(claims[random_.below(claims.size())], claims.back());
    WonBlocks gone = std::move(victim == bench::Victim::kOldest ? claims.front() : claims.back());
    victim == bench::Victim::kOldest ? claims.pop_front() : claims.pop_back();
    ++run_.operations;
    kinds_[kind].blocks -= gone.entries.size();
    run_.held -= gone.entries.size();
    co_await give_back(*gone.tenancy, std::move(gone.entries));
    if (then_claim == 0) co_return;
    co_await sleep(run_.pool, 0s);
    claim(kind, then_claim, first_asked);
  }

  Run& run_;
  bench::Arrivals arrivals_;
  bench::Targets targets_;
  bench::Random random_;
  std::vector<HeldKind> kinds_;
  WorkerCore core_;
  Runtime::Timer next_call_;
  Jobs jobs_;
};

std::deque<SimulatedWorker> join_workers(Run& run) {
  const BlockCount each = run.workload.blocks / run.workload.devices;
  while (run.pool.rigs.size() < run.workload.devices) run.pool.add(each);
  std::deque<SimulatedWorker> workers;
  std::vector<device::Client> agents(run.workload.devices);
  for (uint32_t index = 0; index < run.workload.workers(); ++index) {
    Grant grant;
    grant.head = run.workload.head_of(index);
    grant.slot = run.workload.slot_of(index);
    for (size_t device = 0; device < agents.size(); ++device) {
      device::Rig& rig = run.pool.rigs[device];
      if (grant.slot == Slot{}) agents[device] = rig.attach(raw(grant.head));
      const Credential credential{rig.join(agents[device], raw(grant.slot)).identity()};
      grant.devices.push_back({run.pool.sites[device].endpoint, device * each, each, credential});
      rig.drain();
    }
    workers.emplace_back(run, index, grant);
  }
  return workers;
}

// The 99th and 99.9th percentiles in round trips, and the share that took more than one.
std::string spread(std::vector<Duration>& times, Duration round_trip) {
  if (times.empty()) return "-";
  std::ranges::sort(times);
  const auto trips = [&](size_t per_mille) {
    return in_seconds(times[times.size() * per_mille / 1000]) / in_seconds(round_trip);
  };
  const auto slow = times.end() - std::ranges::upper_bound(times, round_trip);
  return fmt::format("{:.1f}/{:.1f} ({:.1f}%>1)", trips(990), trips(999),
                     100.0 * static_cast<double>(slow) / static_cast<double>(times.size()));
}

Traffic traffic_of(const std::deque<SimulatedWorker>& workers) {
  Traffic sum;
  for (const SimulatedWorker& worker : workers) {
    const Traffic one = worker.traffic();
    sum = {sum.requests + one.requests,
           {sum.cases.sent + one.cases.sent, sum.cases.missed + one.cases.missed}};
  }
  return sum;
}

void run_phase(Run& run, const bench::Phase& phase, const std::deque<SimulatedWorker>& workers) {
  const auto ratio = [](uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
  };
  const Traffic before = traffic_of(workers);
  const std::clock_t cpu_before = std::clock();
  run.kinds.assign(run.kinds.size(), {});
  run.operations = 0;
  run.pool.pass(bench::from_seconds(phase.seconds));
  const Traffic after = traffic_of(workers);
  fmt::print("{}: held {:.2f}%, {:.2f} requests and {:.1f} us an operation, {:.2f}% of CASes failed\n",
             phase.name, 100 * ratio(run.held, run.workload.blocks),
             ratio(after.requests - before.requests, run.operations),
             ratio(std::clock() - cpu_before, run.operations),
             100 * ratio(after.cases.missed - before.cases.missed, after.cases.sent - before.cases.sent));
  for (size_t kind = 0; kind < run.kinds.size(); ++kind) {
    KindFigures& seen = run.kinds[kind];
    fmt::print("  {}: {} granted {}", run.workload.kinds[kind].name, seen.grants.size(),
               spread(seen.grants, run.pool.round_trip));
    if (!seen.refusals.empty()) {
      fmt::print(", {} refused {}, {} with room", seen.refusals.size(),
                 spread(seen.refusals, run.pool.round_trip), seen.refused_with_room);
    }
    fmt::print("\n");
  }
}

void simulate(const char* file, Duration round_trip, double most_seconds) {
  Run run(file);
  run.pool.round_trip = round_trip;
  std::erase_if(run.workload.phases,
                [](const bench::Phase& phase) { return phase.rate == bench::kClosedLoop; });
  for (bench::Phase& phase : run.workload.phases) phase.seconds = std::min(phase.seconds, most_seconds);
  run.demand.emplace(run.workload);
  std::deque<SimulatedWorker> workers = join_workers(run);
  while (std::ranges::count_if(workers, &SimulatedWorker::fill) > 0) run.pool.pass(round_trip / 8);
  run.pool.pass(200ms);
  run.start = run.pool.now();
  for (SimulatedWorker& worker : workers) worker.call_when_due();
  for (const bench::Phase& phase : run.workload.phases) run_phase(run, phase, workers);
}

}  // namespace
}  // namespace tenure::worker

int main(int argc, char** argv) try {
  if (argc < 3) throw std::invalid_argument("usage: placement_speed WORKLOAD MICROSECONDS [SECONDS]");
  tenure::worker::simulate(argv[1], std::chrono::microseconds(std::stoul(argv[2])),
                           argc > 3 ? std::stod(argv[3]) : 1e9);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
