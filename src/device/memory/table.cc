#include "device/memory/table.h"

#include "core/base/prefetch.h"

namespace tenure::device {
namespace {

Status compare(const Cas& cas, Word seen) {
  if (seen.bits() != cas.expect) return Status::kMismatch;
  const Word desired(cas.desired);
  return desired == seen.passed_to(desired.owner()) ? Status::kOk : Status::kDenied;
}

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

Table::Table(Memory& memory, Staging& staging, Census& census, Summaries& summaries, Data& data)
    : memory_(memory),
      staging_(staging),
      census_(census),
      summaries_(summaries),
      data_(data),
      segments_(memory.layout().segments()) {}

void Table::prefetch(Block block) const {
  prefetch_to_write(&memory_.word(block));
  data_.prefetch(address_of(block));
  prefetch_to_write(&state_of(block));
  summaries_.prefetch(block);
  prefetch_to_write(&memory_.at(memory_.layout().occupancy, raw(segment_of(block))));
}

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

uint32_t Table::swap(const Call& call, ByteView batch, uint32_t first, Answer& misses) {
  const Region<Word>& table = memory_.layout().table;
  const auto segment_at = [&](uint32_t index) {
    return table.index_of(read_as<Cas>(batch, index).address) / kSegmentBlocks;
  };
  const uint64_t current = segment_at(first);
  SegmentState& segment = segments_[current];
  const std::lock_guard locked(segment.lock);

  uint32_t index = first;
  do {
    Run run = await_run(call, batch, index, segment);
    if (run.status == Status::kOk) {
      const uint32_t allowed = census_.reserve(run.transfer, run.words);
      if (allowed == 0) run.status = Status::kQuota;
      if (allowed != 0) run.words = allowed;
    }
    carry_out(call, run, index, misses);
    index += run.words;
  } while (index < batch.size() / sizeof(Cas) && segment_at(index) == current);
  return index;
}

uint32_t Table::swap_chained(const Call& call, ByteView batch, uint32_t first, Answer& misses) {
  const Region<Word>& table = memory_.layout().table;
  const auto leader = read_as<Cas>(batch, first);
  const auto is_alike = [&](const Cas& cas) {
    return table.contains(cas.address) && Word(cas.expect).owner() == Word(leader.expect).owner() &&
           Word(cas.desired).owner() == Word(leader.desired).owner();
  };
  uint32_t end = first + 1;
  while (end < batch.size() / sizeof(Cas) && is_alike(read_as<Cas>(batch, end))) ++end;

  for (uint32_t index = first; index < end;) {
    SegmentState& segment = state_of(Block{} + table.index_of(read_as<Cas>(batch, index).address));
    const std::lock_guard locked(segment.lock);
    Run run = await_run(call, batch.first(end * sizeof(Cas)), index, segment);
    if (index == first && run.status == Status::kOk &&
        census_.reserve(run.transfer, end - first, true) == 0) {
      run.status = Status::kQuota;
    }
    if (run.status != Status::kOk) {
      run.words = 1;
      if (index > first)
        census_.cancel({Word(leader.expect).owner(), Word(leader.desired).owner()}, end - index);
      end = index;
    }
    carry_out(call, run, index, misses);
    index += run.words;
  }
  return end;
}

// `index` is the run's place in its request. REQUIRES: the segment's lock.
void Table::carry_out(const Call& call, const Run& run, uint32_t index, Answer& misses) {
  const Region<Word>& table = memory_.layout().table;
  SegmentState& segment = state_of(run.first);
  log::Record record = call.record(Op::kCas, run.status, raw(table.at(raw(run.first))), run.words);
  if (run.over_share && census_.is_draining()) record.result = Status::kDraining;
  record.before = run.transfer.from;
  record.after = run.transfer.to;
  const bool renews = run.status == Status::kOk && run.transfer.is_renewal();
  if (renews) note_parities(call.lane, run);
  segment.last_stamp = staging_.begin(call, record, segment.last_stamp);
  if (renews) {
    for (uint32_t i = 0; i < run.words; ++i) renew(call.lane, run.first + i);
  } else if (run.status == Status::kOk) {
    apply(call.lane, run.first, run.words, run.transfer.from, run.transfer.to);
    census_.complete(call, run.transfer, segment_of(run.first), run.words);
    if (run.transfer.from == Owner() || run.transfer.to == Owner()) {
      summaries_.record_change(call, run.first, run.words, run.transfer.to == Owner());
    }
  } else {
    if (run.status == Status::kQuota) summaries_.drop_marks(call.lane, run.first, run.words);
    for (uint32_t i = 0; i < run.words; ++i) {
      misses.append(Miss{index + i, run.status, run.over_share, {}, memory_.word(run.first + i).bits()});
    }
  }
  staging_.settle(call.lane);
}

// The next run, once nothing that it would change is pinned.
Table::Run Table::await_run(const Call& call, ByteView batch, uint32_t first, SegmentState& segment) const {
  Run run;
  ++segment.waiting_swaps;
  wait_holding(segment.lock, [&] {
    run = next_run(call, batch, first);
    return run.status != Status::kOk || segment.pins == 0 || !is_pinned(run.first, run.words);
  });
  --segment.waiting_swaps;
  return run;
}

Table::Run Table::next_run(const Call& call, ByteView batch, uint32_t first) const {
  const auto leader = read_as<Cas>(batch, first);
  const auto block = static_cast<Block>(memory_.layout().table.index_of(leader.address));
  const Word* words = &memory_.word(block);
  const Owner from = words[0].owner();
  const Owner to = Word(leader.desired).owner();
  const Status compared = compare(leader, words[0]);

  const size_t longest =
      std::min<size_t>(batch.size() / sizeof(Cas) - first, kSegmentBlocks - raw(block) % kSegmentBlocks);
  uint32_t length = 1;
  for (; length < longest; ++length) {
    const auto cas = read_as<Cas>(batch, first + length);
    if (cas.address != leader.address + length * sizeof(Word) || words[length].owner() != from ||
        Word(cas.desired).owner() != to || compare(cas, words[length]) != compared) {
      break;
    }
  }

  const Status status = call.verdict(compared == Status::kOk, compared);
  if (status != Status::kOk) return {block, length, {from, to}, status};
  const OwnerChange transfer = transfer_of(from, to);
  const Status verdict = call.verdict(may_transfer(call.caller, transfer));
  if (verdict == Status::kOk && census_.is_over_share(transfer, length, call.now)) {
    return {block, length, transfer, Status::kQuota, true};
  }
  return {block, length, transfer, verdict};
}

OwnerChange Table::transfer_of(Owner from, Owner to) const {
  OwnerChange transfer{from, to};
  if (from != Owner()) {
    transfer.from_incarnation = standing_of(from, get(memory_.head(from.head()).tenancy));
    transfer.from_slot = get(memory_.slot(from.head(), from.slot()).tenancy).standing();
  }
  if (to != Owner()) transfer.to_incarnation = standing_of(to, get(memory_.head(to.head()).tenancy));
  return transfer;
}

bool Table::is_pinned(Block first, uint32_t blocks) const {
  for (Block block = first; block < first + blocks; block = block + 1) {
    if (state_of(block).pinned[raw(block) % kSegmentBlocks]) return true;
  }
  return false;
}

// Safe to repeat, wherever a kill cut it short.
void Table::apply(Lane lane, Block first, uint32_t words, Owner from, Owner to) {
  if (to == Owner()) {
    for (uint32_t i = 0; i < words; ++i) data_.blank(address_of(first + i), lane);
  }
  for (Word& word : std::span(&memory_.word(first), words)) {
    if (word.owner() == from) put(word, word.passed_to(to));
  }
}

// A renewal leaves the owner as it was, so after a kill only the generation tells whether it was done.
void Table::note_parities(Lane lane, const Run& run) {
  StagingRing::Parities& parities = memory_.ring(lane).parities;
  for (uint32_t i = 0; i < run.words; ++i) parities[i] = memory_.word(run.first + i).generation() % 2 != 0;
}

void Table::renew(Lane lane, Block block) {
  data_.blank_but_keep(address_of(block), lane);
  Word& word = memory_.word(block);
  put(word, word.passed_to(word.owner()));
}

// The killed lane still held the segment's lock, so nobody has touched these words since.
void Table::redo(Lane lane, const log::Record& record) {
  const auto first = static_cast<Block>(memory_.layout().table.index_of(Address{record.address}));
  if (record.before != record.after) return apply(lane, first, record.length, record.before, record.after);
  for (uint32_t i = 0; i < record.length; ++i) {
    if ((memory_.word(first + i).generation() % 2 != 0) == memory_.ring(lane).parities[i])
      renew(lane, first + i);
  }
}

}  // namespace tenure::device
