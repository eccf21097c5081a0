#include "client/worker/back/candidates.h"

namespace tenure::worker {

void Candidates::add(Batch batch) {
  constexpr ptrdiff_t kMostFreed = 32;  // older ones have most likely been taken
  if (batch.origin != Origin::kFreed) return batches_.push_back(std::move(batch));
  batches_.insert(batches_.begin(), std::move(batch));
  if (std::ssize(batches_) > kMostFreed && batches_[kMostFreed].origin == Origin::kFreed) {
    batches_.erase(batches_.begin() + kMostFreed);
  }
}

void Candidates::mark(DeviceTime now, Duration life) {
  offers::Marks marks(session_.layout());
  for (Batch& batch : batches_) {
    if (batch.origin != Origin::kSeen) continue;
    marks.add(batch.blocks, now, life);
    batch.origin = Origin::kMarked;
    batch.until = session_.runtime().now() + life;
  }
  if (marks.cases().empty()) return;
  session_.claims().send_cases(marks.cases(), [this, marks](const ReplyView& reply) {
    if (reply.payload.empty()) return;
    for (Batch& batch : batches_) {
      const size_t before = batch.blocks.size();
      marks.drop_lost(reply.payload, batch.blocks);
      if (runs_ && batch.blocks.size() < before) batch.blocks.clear();
    }
  });
}

BlockCount Candidates::usable(BlockCount blocks, Instant when, Origin up_to) const {
  BlockCount sum = 0;
  for (const Batch& batch : batches_) {
    if (batch.until > when && batch.origin <= up_to)
      sum += runs_ ? batch.blocks.size() / blocks * blocks : batch.blocks.size();
  }
  return sum;
}

bool Candidates::take(BlockCount blocks, Instant now, Entries& out) {
  std::erase_if(batches_, [now](const Batch& batch) { return batch.until <= now || batch.blocks.empty(); });
  // A run comes from the shortest batch that holds it. For one that is too short, the difference wraps.
  const auto spare = [blocks](const Batch& batch) { return batch.blocks.size() - blocks; };
  auto batch = runs_ ? std::ranges::min_element(batches_, {}, spare) : batches_.begin();
  if (batches_.empty() || (runs_ ? batch->blocks.size() : usable(blocks, now)) < blocks) return false;

  const size_t first = out.size();
  const auto end = runs_ ? batch + 1 : batches_.end();
  while (out.size() < first + blocks && batch != end) {
    const FreeBlock next = batch->blocks.back();
    batch->blocks.pop_back();
    // This worker may have got the block since: by a hand-over, or because it is a candidate twice.
    if (!session_.is_mine(next.block)) {
      session_.set_mine(next.block, true);
      out.push_back({next.block, Word(Owner(), next.generation)});
    } else if (runs_) {
      batch->blocks.clear();
    }
    if (batch->blocks.empty()) ++batch;
  }
  if (out.size() == first + blocks) {
    std::reverse(out.end() - static_cast<ptrdiff_t>(blocks), out.end());
    return true;
  }
  for (; out.size() > first; out.pop_back()) session_.set_mine(out.back().block, false);
  return false;
}

}  // namespace tenure::worker
