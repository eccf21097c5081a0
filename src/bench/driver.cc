#include "bench/driver.h"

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
std::unique_ptr<Client> join(const Job& job, const Cues& cues) {
  constexpr std::array kConnectors{connect_tenure, connect_valkey, connect_echo, connect_noop};
  while (!cues.quit) {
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

Driver::Driver(const Job& job, Client& client, const Board& board, Ledger& ledger)
    : job_(job),
      client_(client),
      cues_(board.cues()),
      seat_(board.seat(job.worker)),
      demand_(job.workload),
      recorder_(job, demand_, board, ledger),
      holdings_(job, client, recorder_, board, ledger),
      load_(job.workload.replays ? make_replay(job, holdings_) : make_mix(job, demand_, holdings_)),
      clear_at_(seat_.clear_at) {}

void Driver::run() {
  seat_.slot = client_.slot();
  const bool on_time = now() < cues_.start.load();
  on_time ? fill() : refill();
  recorder_.count_requests(Instant(), client_.counters());
  const Instant start = cues_.start;
  if (!cues_.quit) {
    if (!on_time) load_->skip_to(now() - start);
    drive(start);
    drain();
  }
  client_.close_reserve();
  idle();
}

void Driver::fill() {
  while (now() < cues_.start.load() && !cues_.quit) {
    if (!load_->fill() && holdings_.is_quiet()) seat_.stage = Stage::kFilled;
    wait(cues_.start);
    holdings_.settle();
  }
}

void Driver::refill() {
  while (job_.workload.refill && now() < cues_.start.load() + demand_.end() && !cues_.quit && load_->fill()) {
    wait(Instant::max());
    holdings_.settle();
  }
}

void Driver::drive(Instant start) {
  Instant counted_at;
  for (Instant time = now(); !cues_.quit; time = now()) {
    load_->offer(start, time - start);
    if (load_->is_over()) break;
    wait(start + std::min(load_->next_due(), time - start + kLookEvery));
    // A call that is due goes out before the bookkeeping for those that were answered.
    if (!client_.answers().empty() && load_->next_due() <= awake_at_ - start) {
      load_->offer(start, awake_at_ - start);
      wait(Instant());
    }
    if (!client_.answers().empty() && time - counted_at > kCountEvery) {
      recorder_.count_requests(counted_at = time, client_.counters());
      seat_.reserved = client_.blocks_in_reserve();
    }
    holdings_.settle();
  }
}

// A release may wait for two accesses and then for itself, each until its timeout, but by then it is late.
void Driver::drain() {
  const Instant limit = now() + kDefaultTimeout + 1s;
  while (holdings_.calls_under_way() > 0 && !cues_.quit) {
    if (now() > limit) return holdings_.give_up();
    wait(limit);
    holdings_.settle();
  }
}

void Driver::idle() {
  while (!cues_.quit) {
    if (holdings_.is_quiet()) {
      holdings_.mend_ledger();
      seat_.clear_at_seen = clear_at_;
      seat_.stage = Stage::kDone;
    }
    wait(Instant::max());
    holdings_.settle();
  }
}

void Driver::wait(Instant until) {
  client_.poll(std::min(until, awake_at_ + kLookEvery));
  const Instant time = now();
  const Instant clear_at = seat_.clear_at;
  const bool let_go = std::exchange(clear_at_, clear_at) != clear_at && clear_at != Instant::max();
  // Nothing on the board tells of a pause that an operator caused.
  const bool overslept = time - std::exchange(awake_at_, time) > kLongSleep;
  if (let_go || overslept) holdings_.write_late();
  if (let_go) load_->skip_to(clear_at - cues_.start.load());
}

void run_worker(const Job& job) {
  // By default a timer may fire 50 us late, and freed memory goes back to the kernel only to fault again.
  checked(prctl(PR_SET_TIMERSLACK, 1), "cannot set the timer slack");
  mallopt(M_TRIM_THRESHOLD, INT32_MAX);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);

  const Board board(job.workload, job.board);
  Ledger ledger(job.workload.blocks, job.ledger);
  board.populate(job.worker);
  if (job.target == Target::kTenure || job.target == Target::kValkey) ledger.populate();
  std::unique_ptr<Client> client = join(job, board.cues());
  if (!client) return;
  Driver driver(job, *client, board, ledger);
  driver.run();
  client.reset();  // while the buffers of its accesses still stand
}

}  // namespace tenure::bench
