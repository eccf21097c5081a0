#include "bench/recorder.h"

namespace tenure::bench {
namespace {

constexpr Duration kCountPacketsEvery = 500ms;

// What makes a call count as the slowest.
Duration penalty(const TimedCall& call, const TargetAnswer& answer) {
  return std::max<Duration>(0s, kDefaultTimeout - (answer.at - call.sent));
}

}  // namespace

Recorder::Recorder(const WorkerJob& job, const Demand& demand, const Board& board, const HolderLedger& ledger)
    : job_(job),
      demand_(demand),
      board_(board),
      ledger_(ledger),
      run_state_(board.run_state()),
      seat_(board.seat(job.worker)),
      head_(job.workload.head_of(job.worker)) {}

// A claim that waited for a silent device counts, since it could have gone to another.
bool Recorder::claim(const TimedCall& call, const TargetAnswer& answer, bool at_share) {
  const std::optional<Second> second = admit(call, answer, met_outage(call, answer, std::nullopt));
  if (!second) return false;
  PhaseTally& phase = board_.phase(job_.worker, second->phase);
  const bool scattered = !job_.workload.kinds[call.kind].contiguous;
  Counts<Claims>& counts = board_.kind(job_.worker, second->phase, call.kind).counts;
  ++counts[Claims::kAsked];
  if (answer.outcome == Outcome::kDone) {
    ++counts[Claims::kGranted];
    phase.counts[Total::kScatteredGrants] += scattered ? 1 : 0;
    phase.counts[Total::kGrantsAtOnce] += scattered && answer.at_once && call.earlier == 0s ? 1 : 0;
    add_claim(call, *second, answer.at, call.earlier);
    return true;
  }
  if (answer.outcome == Outcome::kRefused) {
    ++counts[Claims::kRefused];
    counts[Claims::kRefusedAtShare] += at_share ? 1 : 0;
    const bool room = !at_share && had_room(call);
    counts[Claims::kRefusedWithRoom] += room ? 1 : 0;
    if (!room || !scattered) {
      phase.refusal.add(answer.at - call.due);
      return true;
    }
  }
  add_claim(call, *second, answer.at, penalty(call, answer));
  return true;
}

void Recorder::release(const TimedCall& call, const TargetAnswer& answer, std::optional<DeviceIndex> device) {
  const std::optional<Second> second = admit(call, answer, met_outage(call, answer, device));
  if (!second) return;
  const Duration extra = answer.outcome == Outcome::kDone ? 0s : penalty(call, answer);
  board_.phase(job_.worker, second->phase).release.add(answer.at - call.due + extra);
}

void Recorder::written(const TimedCall& call, Instant time) {
  const Second second = demand_.second_at(call.due - run_state_.start.load());
  const Duration latency = time - call.due + call.earlier;
  board_.phase(job_.worker, second.phase).written.add(latency);
  board_.kind(job_.worker, second.phase, call.kind).written.add(latency);
}

void Recorder::access(const TimedAccess& access, const TargetAnswer& answer) {
  const Duration latency = answer.at - access.due;
  const bool done = answer.outcome == Outcome::kDone;
  const bool good = done && (access.whole_bytes == 0 || latency <= kGoodWithin);
  if (good) {
    Counts<Total>& when_answered = totals_at(answer.at);
    when_answered[Total::kGoodBytes] += access.whole_bytes;
    ++when_answered[Total::kGoodAccesses];
  }
  if (good && !access.reads) return;
  PhaseTally* const when_due = tally_of_access(access.due);
  if (when_due == nullptr) return;
  if (done && access.reads) when_due->read.add(latency);
  if (answer.outcome == Outcome::kBusy) when_due->busy.add(latency);
  if (!good) ++when_due->counts[answer.outcome == Outcome::kBusy ? Total::kBusy : Total::kFailedAccesses];
}

void Recorder::skipped(Instant due) {
  if (PhaseTally* const tally = tally_of_access(due)) ++tally->counts[Total::kSkippedAccesses];
}

PhaseTally* Recorder::tally_of_access(Instant due) const {
  const Instant start = run_state_.start;
  if (due < start || due < rejoined_at_ || upset_at() > rejoined_at_) return nullptr;
  return &board_.phase(job_.worker, demand_.second_at(due - start).phase);
}

void Recorder::streamed(Instant time, uint64_t bytes) { totals_at(time)[Total::kStreamedBytes] += bytes; }

void Recorder::count_requests(Instant time, const Counters& counters) {
  Counts<Total>& totals = totals_at(time);
  totals[Total::kRequests] += counters.requests - counted_.requests;
  totals[Total::kCases] += counters.table_cases - counted_.table_cases;
  totals[Total::kCasesFailed] += counters.table_cases_failed - counted_.table_cases_failed;
  counted_ = counters;
  if (&totals == packets_go_to_ && time - packets_counted_at_ < kCountPacketsEvery) return;
  (*std::exchange(packets_go_to_, &totals))[Total::kPackets] += packets_.take();
  packets_counted_at_ = time;
}

std::optional<Second> Recorder::admit(const TimedCall& call, const TargetAnswer& answer, bool excused) {
  const Instant start = run_state_.start;
  if (call.due < start) return std::nullopt;
  const Second second = demand_.second_at(call.due - start);
  Counts<Total>& when_due = board_.phase(job_.worker, second.phase).counts;
  if (is_astray(call, answer) || excused ||
      job_.workload.streams(job_.workload.phases[second.phase], head_)) {
    ++when_due[Total::kApart];
    return std::nullopt;
  }
  if (answer.outcome == Outcome::kDone || answer.outcome == Outcome::kRefused) {
    Counts<Total>& when_answered = totals_at(answer.at);
    ++when_answered[Total::kOps];
    when_answered[Total::kBlocks] += answer.outcome == Outcome::kDone ? call.blocks : 0;
  } else {
    ++when_due[Total::kUnanswered];
  }
  return second;
}

// A worker has rejoined once the pool answers a call that it sent after the fault let go.
bool Recorder::is_astray(const TimedCall& call, const TargetAnswer& answer) {
  const Instant upset = upset_at();
  if (upset > rejoined_at_) {
    const bool answered = answer.outcome == Outcome::kDone || answer.outcome == Outcome::kRefused;
    if (answered && call.sent > upset) rejoined_at_ = answer.at;
    return true;
  }
  return call.due < rejoined_at_;
}

// Whether `device` was down during the call; with none, whether every device was.
bool Recorder::met_outage(const TimedCall& call, const TargetAnswer& answer,
                          std::optional<DeviceIndex> device) const {
  const auto overlaps = [&](const Outage& outage) { return outage.overlaps(call.due, answer.at); };
  if (device) return overlaps(run_state_.outages[raw(*device)]);
  return std::ranges::all_of(std::span(run_state_.outages).first(job_.device_blocks.size()), overlaps);
}

// Summing all the lives is dear, so it only confirms what the coordinator's recent sum suggests.
bool Recorder::had_room(const TimedCall& call) const {
  const BlockCount pool = job_.workload.blocks;
  const BlockCount slack = job_.workload.kinds[call.kind].contiguous
                               ? pool / 10
                               : pool / 100 + std::min(run_state_.reserved.load(), pool / 100);
  const BlockCount needed = call.blocks + slack;
  return run_state_.room > needed && count_room(ledger_, run_state_, job_.device_blocks) > needed;
}

void Recorder::add_claim(const TimedCall& call, Second second, Instant answered, Duration extra) {
  const Duration latency = answered - call.due + extra;
  board_.kind(job_.worker, second.phase, call.kind).claim.add(latency);
  board_.phase(job_.worker, second.phase).claim_from_send.add(answered - call.sent + extra);
  const uint32_t current = demand_.second_at(answered - run_state_.start.load()).index;
  const uint32_t oldest_open = current - std::min(current, Board::kSecondsOpen);
  board_.second(job_.worker, std::max(second.index, oldest_open)).add(latency);
}

Counts<Total>& Recorder::totals_at(Instant time) {
  const Instant start = run_state_.start;
  if (time < start || time - start >= demand_.end()) return outside_;
  return board_.phase(job_.worker, demand_.second_at(time - start).phase).counts;
}

}  // namespace tenure::bench
