#include "bench/worker_run.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <thread>

namespace tenure::bench {
namespace {

// The longest that a worker goes without looking at the board.
constexpr Duration kLookEvery = 50ms;
constexpr Duration kLongSleep = 2s;
constexpr Duration kCountEvery = 1ms;

// Nothing if the run ends first. A worker may come back before its agent does, or while its host is banned.
std::unique_ptr<TargetClient> join(const WorkerJob& job, const RunState& run_state) {
  constexpr std::array kConnectors{connect_tenure, connect_valkey, connect_echo,
                                   connect_noop,   connect_store,  connect_store};
  while (!run_state.quit) {
    try {
      return kConnectors.at(raw(job.target))(job);
    } catch (const Error& error) {
      spdlog::warn("cannot join yet: {}", error.what());
      std::this_thread::sleep_for(20ms);
    }
  }
  return nullptr;
}

}  // namespace

WorkerRun::WorkerRun(const WorkerJob& job, TargetClient& client, const Board& board, HolderLedger& ledger)
    : job_(job),
      client_(client),
      run_state_(board.run_state()),
      seat_(board.seat(job.worker)),
      demand_(job.workload),
      recorder_(job, demand_, board, ledger),
      holdings_(job, client, recorder_, board, ledger),
      load_(job.workload.replays ? make_replay(job, holdings_) : make_mix(job, demand_, holdings_)),
      clear_at_(seat_.clear_at) {}

void WorkerRun::run() {
  seat_.slot = client_.slot();
  const bool on_time = now() < run_state_.start.load();
  on_time ? fill() : refill();
  recorder_.count_requests(Instant(), client_.counters());
  const Instant start = run_state_.start;
  if (!run_state_.quit) {
    if (!on_time) load_->skip_to(now() - start);
    drive(start);
    recorder_.count_requests(Instant(), client_.counters());
    drain();
  }
  client_.close_reserve();
  seat_.reserved = 0;
  idle();
}

void WorkerRun::fill() {
  while (now() < run_state_.start.load() && !run_state_.quit) {
    if (!load_->fill() && holdings_.is_quiet()) seat_.stage = Stage::kFilled;
    wait(run_state_.start);
    holdings_.settle();
  }
}

void WorkerRun::refill() {
  while (job_.workload.refill && now() < run_state_.start.load() + demand_.end() && !run_state_.quit &&
         load_->fill()) {
    wait(Instant::max());
    holdings_.settle();
  }
}

void WorkerRun::drive(Instant start) {
  Instant counted_at;
  for (Instant time = now(); !run_state_.quit; time = now()) {
    load_->offer(start, time - start);
    if (load_->is_over()) break;
    wait(start + std::min(load_->next_due(), time - start + kLookEvery));
    // A call that is due goes out before the bookkeeping for those that were answered.
    if (!client_.answers().empty() && load_->next_due() <= awake_at_ - start) {
      load_->offer(start, awake_at_ - start);
      wait(Instant());
    }
    if (awake_at_ - counted_at > (client_.answers().empty() ? kLookEvery : kCountEvery)) {
      recorder_.count_requests(counted_at = awake_at_, client_.counters());
      seat_.reserved = client_.blocks_in_reserve();
    }
    holdings_.settle();
  }
}

// A release may wait for two accesses and then for itself, each until its timeout, but by then it is late.
void WorkerRun::drain() {
  const Instant limit = now() + kDefaultTimeout + 1s;
  while (holdings_.work_under_way() > 0 && !run_state_.quit) {
    if (now() > limit) return holdings_.give_up();
    wait(limit);
    holdings_.settle();
  }
}

void WorkerRun::idle() {
  while (!run_state_.quit) {
    if (holdings_.is_quiet()) {
      holdings_.mend_ledger();
      seat_.clear_at_seen = clear_at_;
      seat_.stage = Stage::kDone;
    }
    wait(Instant::max());
    holdings_.settle();
  }
}

void WorkerRun::wait(Instant until) {
  client_.poll(std::min(until, awake_at_ + kLookEvery));
  const Instant time = now();
  const Instant clear_at = seat_.clear_at;
  const bool let_go = std::exchange(clear_at_, clear_at) != clear_at && clear_at != Instant::max();
  // Nothing on the board tells of a pause that an operator caused.
  const bool overslept = time - std::exchange(awake_at_, time) > kLongSleep;
  if (let_go || overslept) holdings_.write_late();
  if (let_go) load_->skip_to(clear_at - run_state_.start.load());
}

void run_worker(const WorkerJob& job) {
  // By default a timer may fire 50 us late, and freed memory goes back to the kernel only to fault again.
  checked(prctl(PR_SET_TIMERSLACK, 1), "cannot set the timer slack");
  mallopt(M_TRIM_THRESHOLD, INT32_MAX);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);

  const Board board(job.workload, job.board);
  HolderLedger ledger(job.workload.blocks, job.ledger);
  board.populate(job.worker);
  if (!job.pretends()) ledger.populate();
  std::unique_ptr<TargetClient> client = join(job, board.run_state());
  if (!client) return;
  WorkerRun driver(job, *client, board, ledger);
  driver.run();
  client.reset();  // while the buffers of its accesses still stand
}

}  // namespace tenure::bench
