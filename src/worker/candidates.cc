#include "worker/candidates.h"

#include <algorithm>

namespace tenure::worker {

void Candidates::add(Entries batch, Instant until) {
  size_ += batch.size();
  batches_.insert(std::ranges::upper_bound(batches_, until, {}, &Batch::until), {std::move(batch), until});
}

void Candidates::drop_lapsing(Instant by) {
  for (; !batches_.empty() && (batches_.front().until <= by || batches_.front().entries.empty());
       batches_.pop_front()) {
    size_ -= batches_.front().entries.size();
  }
}

void Candidates::drop_groups(std::span<const uint32_t> groups) {
  const auto lost = [&](const Entry& entry) {
    return std::ranges::binary_search(groups, raw(entry.block) / Mark::kBlocks);
  };
  for (auto& [entries, until] : batches_) {
    const Entry* end = std::remove_if(entries.begin(), entries.end(), lost);
    if (runs_ && end != entries.end()) end = entries.begin();
    size_ -= entries.end() - end;
    entries.erase(end, entries.end());
  }
}

bool Candidates::lasts(BlockCount blocks, Instant until) const {
  if (size_ < blocks || batches_.empty() || batches_.front().until <= until) return false;
  return !runs_ || std::ranges::any_of(batches_, [&](auto& batch) { return batch.entries.size() >= blocks; });
}

bool Candidates::take(BlockCount blocks, Instant now, Entries& out) {
  drop_lapsing(now);
  if (!lasts(blocks, now)) return false;
  // A run comes from the shortest batch that holds it. For a shorter one the difference wraps.
  const auto spare = [blocks](const Batch& batch) { return batch.entries.size() - blocks; };
  auto batch = runs_ ? std::ranges::min_element(batches_, {}, spare) : batches_.begin();
  const size_t first = out.size();
  for (; batch != batches_.end() && out.size() < first + blocks; ++batch) {
    for (Entries& entries = batch->entries; !entries.empty() && out.size() < first + blocks;
         entries.pop_back()) {
      --size_;
      // It may have become mine since it was seen: by a hand-over, or because two looks saw it.
      if (port_.is_mine(entries.back().block)) continue;
      port_.set_mine(out.emplace_back(entries.back()).block, true);
    }
    if (runs_) break;
  }
  const std::span taken = std::span(out).subspan(first);
  std::ranges::reverse(taken);
  if (taken.size() == blocks && (!runs_ || taken.back().block == taken.front().block + (blocks - 1)))
    return true;
  for (const Entry& entry : taken) port_.set_mine(entry.block, false);
  if (!runs_) add(Entries(taken.begin(), taken.end()), batches_.back().until);
  out.resize(first);
  return false;
}

}  // namespace tenure::worker
