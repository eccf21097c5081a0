#include "client/worker/back/candidates.h"

#include "core/protocol/picking.h"

namespace tenure::worker {

Future<bool> Candidates::add(const Batches& batches, Duration life) {
  life = std::min(life + 4 * space_.round_trip(), Mark::kLongest);
  const Instant until = session_.runtime().now() + life;
  const DeviceTime now = space_.device_time();
  const Region<Mark>& groups = session_.layout().marks;
  std::vector<Cas> marks;
  for (const std::vector<FreeBlock>& batch : batches) {
    Entries& entries =
        batches_.insert(std::ranges::upper_bound(batches_, until, {}, &Batch::until), {{}, until})->entries;
    entries.reserve(batch.size());
    size_ += batch.size();
    for (const FreeBlock& each : batch) {
      entries.push_back({each.block, Word(Owner(), each.generation)});
      add_to_marks(marks, groups, each, now, life);
    }
  }

  Future<bool> settled(session_.runtime());
  if (marks.empty()) return std::move(settled).or_after(0s, true);
  marks.resize(std::min<size_t>(marks.size(), kMaxBatch));
  const auto drop_lost = [this, &groups, marks, done = settled.setter()](const ReplyView& reply) {
    std::set<uint64_t> lost;
    for (const Miss& miss : read_all<Miss>(reply.payload))
      lost.insert(groups.index_of(marks[miss.index].address));
    if (!lost.empty())
      drop_if([&](const TableEntry& entry) { return lost.contains(raw(entry.block) / Mark::kBlocks); });
    done(true);
  };
  session_.claims().send(Op::kCas, bytes_of_all(marks), {}, drop_lost);
  return settled;
}

void Candidates::drop_if(absl::FunctionRef<bool(const TableEntry&)> lost) {
  for (auto& [entries, until] : batches_) {
    const TableEntry* end = std::remove_if(entries.begin(), entries.end(), lost);
    if (runs_ && end != entries.end()) end = entries.begin();
    size_ -= entries.end() - end;
    entries.erase(end, entries.end());
  }
}

void Candidates::drop_lapsing(Instant by) {
  for (; !batches_.empty() && (batches_.front().until <= by || batches_.front().entries.empty());
       batches_.pop_front()) {
    size_ -= batches_.front().entries.size();
  }
}

bool Candidates::lasts(BlockCount blocks, Instant until) const {
  if (size_ < blocks || batches_.empty() || batches_.front().until <= until) return false;
  return !runs_ || std::ranges::any_of(batches_, [&](auto& batch) { return batch.entries.size() >= blocks; });
}

bool Candidates::take(BlockCount blocks, Instant now, Entries& out) {
  drop_lapsing(now);
  if (!lasts(blocks, now)) return false;
  // A run comes from the shortest batch that holds it. For a batch that is too short, the unsigned difference
  // wraps and so is never the least.
  const auto spare = [blocks](const Batch& batch) { return batch.entries.size() - blocks; };
  auto batch = runs_ ? std::ranges::min_element(batches_, {}, spare) : batches_.begin();
  const auto first = std::ssize(out);
  for (BlockCount left = blocks; left > 0; --left) {
    while (batch->entries.empty()) ++batch;
    const TableEntry entry = batch->entries.back();
    batch->entries.pop_back();
    --size_;
    // This worker may have got the block since it was seen free: by a hand-over, or because two searches
    // found it.
    if (session_.is_mine(entry.block)) {
      for (; std::ssize(out) > first; out.pop_back()) session_.set_mine(out.back().block, false);
      drop_if([this](const TableEntry& each) { return session_.is_mine(each.block); });
      return false;
    }
    session_.set_mine(out.emplace_back(entry).block, true);
  }
  std::reverse(out.begin() + first, out.end());
  return true;
}

}  // namespace tenure::worker
