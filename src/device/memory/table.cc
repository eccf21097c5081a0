#include "device/memory/table.h"

#include "core/base/prefetch.h"

namespace tenure::device {
namespace {

Status compare(const Cas& cas, Word seen) {
  if (seen.bits() != cas.expect) return Status::kMismatch;
  const Word desired(cas.desired);
  return desired == seen.passed_to(desired.owner()) ? Status::kOk : Status::kDenied;
}

bool parity_of(Word word) { return word.generation() % 2 != 0; }

// Lets others have the lock until the condition, which reads what the lock protects, holds.
// The analysis of locks cannot follow one that a lambda takes.
template <typename Lock, typename Condition>
void wait_holding(Lock& lock, Condition done) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  if (done()) return;
  lock.unlock();
  wait_until([&]() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    lock.lock();
    if (done()) return true;
    lock.unlock();
    return false;
  });
}

}  // namespace

// One load or store of data. If the guard allows it, its blocks keep their owner for as long as this lives.
class Table::Access {
 public:
  Access(Table& table, const Call& call, Op op, const Range& range)
      : table_(table),
        call_(call),
        record_(call.record(op, Status::kOk, raw(range.address), range.length)),
        first_(block_at(range.address)),
        blocks_(raw(block_at(range.address + (range.length - 1))) - raw(first_) + 1),
        low_(table.state_of(first_)),
        high_(table.state_of(first_ + (blocks_ - 1))) {
    const std::lock_guard locked(*this);
    wait_holding(*this, [&] {
      record_.result = judge(range.expect);
      return !allowed() ||
             (low_.waiting_swaps + high_.waiting_swaps == 0 && !table.is_pinned(first_, blocks_));
    });
    record_.stamp = std::max(low_.last_stamp, high_.last_stamp);
    if (allowed()) {
      set_pinned(true);
    } else {
      log(record_.result);
      pass_stamp_on();
    }
  }
  Access(const Access&) = delete;
  ~Access() {
    if (!allowed()) return;
    const std::lock_guard locked(*this);
    set_pinned(false);
    pass_stamp_on();
  }

  bool allowed() const { return record_.result == Status::kOk; }
  Status verdict() const { return record_.result; }

  Status log(Status result) {
    log::Record record = record_;
    record.result = result;
    record_.stamp = table_.staging_.note(call_, record, record_.stamp);
    return result;
  }

  // The segments of its first and last blocks, in that order. The analysis cannot tell if they are the same.
  void lock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    low_.lock.lock();
    if (&high_ != &low_) high_.lock.lock();
  }
  void unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (&high_ != &low_) high_.lock.unlock();
    low_.lock.unlock();
  }

 private:
  Status judge(Word expect) const {
    const std::span words(&table_.memory_.word(first_), blocks_);
    const auto is_own = [&](Word word) { return may_access(call_.caller, word, expect); };
    return call_.verdict(std::all_of(words.begin(), words.end(), is_own), Status::kNotOwner);
  }

  void set_pinned(bool pinned) {
    for (Block block = first_; block < first_ + blocks_; block = block + 1) {
      SegmentState& segment = table_.state_of(block);
      segment.pinned[raw(block) % kSegmentBlocks] = pinned;
      segment.pins += pinned ? 1 : -1;
    }
  }

  void pass_stamp_on() {
    low_.last_stamp = std::max(low_.last_stamp, record_.stamp);
    high_.last_stamp = std::max(high_.last_stamp, record_.stamp);
  }

  Table& table_;
  const Call& call_;
  log::Record record_;
  Block first_;
  uint32_t blocks_;
  SegmentState& low_;
  SegmentState& high_;
};

Table::Table(Memory& memory, Staging& staging, Census& census, Summaries& summaries, Data& data,
             const Latency& latency)
    : memory_(memory),
      staging_(staging),
      census_(census),
      summaries_(summaries),
      data_(data),
      latency_(latency),
      segments_(memory.layout().segments(), is_large(memory.layout())) {}

Status Table::load(const Call& call, const Range& range, std::span<std::byte> out) {
  Access access(*this, call, Op::kLoad, range);
  if (!access.allowed()) return access.verdict();
  access.log(Status::kOk);
  data_.read(range.address, out);
  return Status::kOk;
}

Status Table::store(const Call& call, const Range& range, ByteView bytes) {
  Access access(*this, call, Op::kStore, range);
  if (!access.allowed()) return access.verdict();
  if (!data_.make_room(range.address, range.length, call.lane)) return access.log(Status::kNoMemory);
  access.log(Status::kOk);
  data_.write(range.address, bytes);
  return Status::kOk;
}

[[gnu::flatten]] uint32_t Table::swap(const Call& call, Batch& batch, uint32_t first, Answer& misses) {
  fetch_ahead(batch, first);
  const Region<Word> table = memory_.layout().table;
  OwnerChange transfer{Word(batch[first].expect).owner(), Word(batch[first].desired).owner()};
  const auto is_alike = [&](const Cas& cas) {
    return table.contains(cas.address) && Word(cas.expect).owner() == transfer.from &&
           Word(cas.desired).owner() == transfer.to;
  };
  uint32_t end = first + 1;
  while (end < batch.size && is_alike(batch[end])) ++end;

  // A fence of the caller waits for this request, so what concerns only the caller is judged and counted
  // once.
  const auto is_free_or_own = [&](Owner owner) { return owner == Owner() || call.caller.is_slot(owner); };
  const bool is_own = is_free_or_own(transfer.from) && is_free_or_own(transfer.to);
  const Status own_verdict = is_own ? judge(call, transfer) : Status::kDenied;
  const bool reserves_all = call.chained || (is_own && !census_.has_quota(transfer));
  uint32_t reserved = 0;
  uint32_t passed = 0;

  log::Record common = call.record(Op::kCas, Status::kOk);
  common.after = transfer.to;
  for (uint32_t index = first; index < end; fetch_ahead(batch, index)) {
    SegmentState& segment = state_of(Block{} + table.index_of(batch[index].address));
    const std::lock_guard locked(segment.lock);
    Run run;
    ++segment.waiting_swaps;
    wait_holding(segment.lock, [&] {
      run = run_at(batch, index, end);
      run.status = call.verdict(run.status == Status::kOk, run.status);
      if (run.status == Status::kOk) run.status = is_own ? own_verdict : judge(call, transfer);
      return run.status != Status::kOk || segment.pins == 0 || !is_pinned(run.first, run.words);
    });
    --segment.waiting_swaps;

    if (run.status == Status::kOk && reserved == 0) {
      reserved = census_.reserve(transfer, reserves_all ? end - index : run.words, call.chained);
      if (reserved == 0) run.status = Status::kQuota;
    }
    if (run.status == Status::kOk) {
      run.words = std::min(run.words, reserved);
      if (transfer.is_renewal()) note_parities(call.lane, run.first, run.words);
    } else if (call.chained) {
      run.words = 1;
      end = index + 1;
    }

    log::Record& record = staging_.draft(call.lane) = common;
    record.address = raw(table.at(raw(run.first)));
    record.length = run.words;
    record.before = run.found;
    record.result = run.status;
    segment.last_stamp = staging_.begin_draft(call, segment.last_stamp);
    if (run.status == Status::kOk) [[likely]] {
      apply(call.lane, run.first, run.words, transfer.from, transfer.to);
      reserved -= run.words;
      passed += run.words;
      if (!is_own) complete(call, transfer, std::exchange(passed, 0));
    } else {
      refuse(call, run, index, misses);
    }
    staging_.settle(call.lane);
    index += run.words;
  }
  if (reserved != 0) census_.cancel(transfer, reserved);
  if (passed != 0) complete(call, transfer, passed);
  return end;
}

void Table::complete(const Call& call, const OwnerChange& transfer, uint32_t words) {
  census_.complete(call, transfer, words);
  if (transfer.from == Owner() || transfer.to == Owner()) summaries_.note_work(call);
}

// A CAS meets several cache misses. This way they overlap with those of others.
void Table::fetch_ahead(Batch& batch, uint32_t index) const {
  constexpr uint32_t kAhead = 16;
  const Region<Word>& table = memory_.layout().table;
  for (index = std::max(index, std::exchange(batch.fetched, std::min(index + kAhead, batch.size)));
       index < batch.fetched; ++index) {
    const Cas cas = batch[index];
    if (!table.contains(cas.address)) continue;
    const Block block = Block{} + table.index_of(cas.address);
    prefetch_to_write(&memory_.word(block));
    prefetch_to_write(&state_of(block));
    latency_.prefetch(cas.address);
    if (!Word(cas.expect).is_free()) data_.prefetch(address_of(block));
    if (Word(cas.expect).owner() != Word(cas.desired).owner()) summaries_.prefetch(block);
  }
}

// Its status is only that of the compare.
Table::Run Table::run_at(const Batch& batch, uint32_t first, uint32_t end) const {
  const Cas leader = batch[first];
  const auto block = static_cast<Block>(memory_.layout().table.index_of(leader.address));
  const Word* words = &memory_.word(block);
  Run run{block, 1, words[0].owner(), compare(leader, words[0])};
  const uint32_t longest = std::min<uint32_t>(end - first, kSegmentBlocks - raw(block) % kSegmentBlocks);
  for (; run.words < longest; ++run.words) {
    const Cas cas = batch[first + run.words];
    if (cas.address != leader.address + run.words * sizeof(Word) || words[run.words].owner() != run.found ||
        compare(cas, words[run.words]) != run.status) {
      break;
    }
  }
  return run;
}

// Also fills in how both sides stand.
Status Table::judge(const Call& call, OwnerChange& transfer) const {
  if (call.standing != Status::kOk) return call.standing;
  if (const Owner from = transfer.from; from != Owner()) {
    transfer.from_incarnation = standing_of(from, get(memory_.head(from.head()).tenancy));
    transfer.from_slot = get(memory_.slot(from.head(), from.slot()).tenancy).standing();
  }
  if (const Owner to = transfer.to; to != Owner()) {
    transfer.to_incarnation = standing_of(to, get(memory_.head(to.head()).tenancy));
  }
  if (!may_transfer(call.caller, transfer)) return Status::kDenied;
  const bool grants = transfer.from == Owner() || transfer.is_renewal();
  return grants && census_.is_draining() ? Status::kDraining : Status::kOk;
}

// `index` is the run's place in its request.
[[gnu::noinline]] void Table::refuse(const Call& call, const Run& run, uint32_t index, Answer& misses) {
  const bool drained = run.status == Status::kDraining;
  const Status status = drained ? Status::kQuota : run.status;
  if (status == Status::kQuota) summaries_.drop_marks(call.lane, run.first, run.words);
  for (uint32_t i = 0; i < run.words; ++i) {
    misses.append(Miss{index + i, status, drained, {}, memory_.word(run.first + i).bits()});
  }
}

bool Table::is_pinned(Block first, uint32_t blocks) const {
  for (Block block = first; block < first + blocks; block = block + 1) {
    if (state_of(block).pinned[raw(block) % kSegmentBlocks]) return true;
  }
  return false;
}

void Table::apply(Lane lane, Block first, uint32_t words, Owner from, Owner to) {
  for (uint32_t i = 0; i < words; ++i) pass(lane, first + i, from, to);
  if (from == Owner() || to == Owner()) summaries_.set_used(lane, first, words, from == Owner());
}

// The word changes last, so a kill leaves it either done or safe to do again.
void Table::pass(Lane lane, Block block, Owner from, Owner to) {
  if (to == Owner()) data_.blank(address_of(block), lane);
  if (to == from) data_.blank_but_keep(address_of(block), lane);
  Word& word = memory_.word(block);
  put(word, word.passed_to(to));
}

// A renewal leaves the owner as it was, so after a kill only the generation tells whether it was done.
void Table::note_parities(Lane lane, Block first, uint32_t words) {
  StagingRing::Parities& parities = memory_.ring(lane).parities;
  for (uint32_t i = 0; i < words; ++i) parities[i] = parity_of(memory_.word(first + i));
}

// The killed lane still held the segment's lock, so nobody has touched these words since.
void Table::redo(Lane lane, const log::Record& record) {
  const auto first = static_cast<Block>(memory_.layout().table.index_of(Address{record.address}));
  for (uint32_t i = 0; i < record.length; ++i) {
    const Word word = memory_.word(first + i);
    const bool is_done = record.before == record.after ? parity_of(word) != memory_.ring(lane).parities[i]
                                                       : word.owner() != record.before;
    if (!is_done) pass(lane, first + i, record.before, record.after);
  }
}

}  // namespace tenure::device
