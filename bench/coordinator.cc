#include "bench/coordinator.h"

#include <fmt/core.h>

#include "bench/collector.h"
#include "bench/fence_log.h"
#include "bench/injector.h"
#include "tenure/tenure.h"

namespace tenure::bench {
namespace {

constexpr Duration kTick = 5ms;
constexpr Duration kCheckEvery = 250ms;
constexpr Duration kStartLimit = 300s;
// Calls that are under way at the end may take their whole timeout.
constexpr Duration kDrainLimit = 2 * kDefaultTimeout + 10s;

std::unique_ptr<Testbed> start_testbed(const RunContext& context) {
  switch (context.options.target) {
    case Target::kTenure:
      return start_tenure(context);
    case Target::kValkey:
      return start_valkey(context);
    case Target::kEcho:
      return start_echo(context);
    case Target::kSockets:
      return start_sockets(context);
    default:
      return std::make_unique<Testbed>();
  }
}

Cores cores_for(const Workload& workload, const RunOptions& options) {
  return divide_cores(options.server_cores, workload.light_hosts > 0 ? options.light_cores : 0);
}

}  // namespace

Coordinator::Coordinator(const Workload& workload, const RunOptions& options, std::optional<Part> part)
    : workload_(workload),
      options_(options),
      part_(std::move(part)),
      demand_(workload),
      scratch_(options.keep),
      board_(workload),
      ledger_(workload.blocks),
      contents_(workload),
      processes_(scratch_.path(), workload_, part_ ? divide_cores(0, 0) : cores_for(workload, options)),
      context_{workload_, options_, scratch_.path(), loop_, processes_, board_, ledger_},
      testbed_(part_ ? std::make_unique<Testbed>() : start_testbed(context_)) {
  for (uint32_t worker = 0; worker < workload.workers(); ++worker) {
    if (!part_ || std::ranges::count(part_->heads, workload.head_of(worker)) > 0) workers_.push_back(worker);
  }
}

Results Coordinator::run() {
  show_status("starting");
  if (!wait(now() + kStartLimit, [this] { return testbed_->ready(); })) {
    throw std::runtime_error("the servers did not come up");
  }
  if (part_) board_.run_state().start = now() + (part_->start - std::chrono::system_clock::now());
  start_workers();
  show_status("filling the pool");
  const bool late = part_ && board_.run_state().start.load() < now();
  const bool filled = wait(part_ ? board_.run_state().start.load() : now() + kStartLimit,
                           [this] { return workers_are(Stage::kFilled); });
  if (!filled && !part_) throw std::runtime_error("the workers did not finish filling the pool");
  if (!part_) board_.run_state().start = now() + 200ms;

  const Instant start = board_.run_state().start;
  Injector injector(context_, *testbed_, part_ ? std::vector<Injection>() : plan_faults(workload_, demand_));
  Collector collector(context_, demand_, *testbed_, workers_);
  for (Duration due{}; due != Duration::max(); due = std::min(injector.next_due(), collector.next_due())) {
    turn(start + due);
    collector.advance(now() - start, injector.standing());
    injector.advance(now() - start);
  }

  show_status("settling");
  const bool drained = wait(now() + kDrainLimit, [this] { return workers_are(Stage::kDone); });
  Results results = collector.finish();
  if (!drained) {
    results.problems.emplace_back(
        "some workers had not rejoined, or still had calls under way, 30 s after the end");
  }
  if (!filled && !late) {
    results.problems.emplace_back(
        "some workers were still filling the pool at the start; give --start a later time");
  }
  settle(results);
  show_status("");
  return results;
}

void Coordinator::linger(Duration limit) {
  try {
    wait(now() + limit, [] { return false; });
  } catch (const Interrupted&) {  // NOLINT(bugprone-empty-catch): a signal is the usual end
  }
  board_.run_state().quit = true;
  processes_.wait_for_all(kDefaultTimeout + 1s);
}

void Coordinator::start_workers() {
  WorkerJob job{.workload = workload_,
                .target = options_.target,
                .board = board_.path(),
                .ledger = ledger_.path(),
                .device_blocks = {workload_.blocks},
                .reserve = options_.reserve,
                .encrypt = options_.encrypt,
                .stripes = options_.stripes,
                .contents = contents_.path()};
  job.deployed = part_.has_value();
  part_ ? describe_cluster(cluster::load_config(part_->dir), job) : testbed_->describe(job);
  if (job.target != Target::kTenure) job.device_blocks = {workload_.blocks};
  device_blocks_ = job.device_blocks;
  for (const uint32_t worker : workers_) {
    job.worker = worker;
    if (workload_.replays) job.workload.requests = {workload_.requests[worker]};
    const std::filesystem::path file = scratch_.path() / fmt::format("worker-{}.json", worker);
    save_job(file, job);
    processes_.enlist({Party::kWorker, worker}, {cluster::own_executable(), "--worker", file});
    turn(now());
  }
}

// Sweeps and releases that outlived their calls may still be going on, so a difference must last to count.
void Coordinator::settle(Results& results) {
  const Instant limit = now() + kSettleLimit;
  do {
    wait(limit, [this] { return testbed_->settled(); });
    table_ = testbed_->table().value_or(std::vector<Owner>());
    results.leaked_blocks = table_.empty() ? 0 : count_leaks(table_, ledger_.owners());
  } while ((results.leaked_blocks > 0 || !testbed_->settled()) && now() < limit &&
           !wait(now() + 250ms, [] { return false; }));
  testbed_->conclude(results);
  results.breaches = ledger_.breaches();
  processes_.check();
}

bool Coordinator::workers_are(Stage stage) const {
  return std::ranges::all_of(workers_, [&](uint32_t worker) {
    const WorkerState& seat = board_.seat(worker);
    return seat.stage == stage &&
           (stage != Stage::kDone || seat.clear_at_seen.load() == seat.clear_at.load());
  });
}

bool Coordinator::wait(Instant limit, const std::function<bool()>& done) {
  while (!done()) {
    if (now() >= limit) return false;
    turn(limit);
  }
  return true;
}

void Coordinator::turn(Instant until) {
  loop_.turn(std::min(until, now() + (part_ ? kCheckEvery : kTick)));
  if (const std::optional<int> signal = stops_.wait(0s)) throw Interrupted{*signal};
  // One machine's workers cannot tell how much room the whole pool has.
  if (!part_) board_.run_state().room = count_room(ledger_, board_.run_state(), device_blocks_);
  if (now() - checked_at_ < kCheckEvery) return;
  processes_.check();
  checked_at_ = now();
}

}  // namespace tenure::bench
