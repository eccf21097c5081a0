#include "client/cache/free_runs.h"

namespace tenure::cache {

ValuePiece FreeRuns::run_at(uint64_t place, uint64_t length) {
  return {static_cast<BlockId>(place / kBlockBytes), place % kBlockBytes, length};
}

void FreeRuns::add(BlockId block, Era era) {
  if (raw(block) >= blocks_.size()) blocks_.resize(raw(block) + 1);
  blocks_[raw(block)] = {.open = true, .era = era};
  list({block, 0, kBlockBytes});
}

void FreeRuns::remove(BlockId block) {
  set_open(block, false);
  for (const ValuePiece run : runs_in(block)) unlist(run);
  empty_.erase(block);
}

std::vector<ValuePiece> FreeRuns::runs_in(BlockId block) const {
  std::vector<ValuePiece> runs;
  const uint64_t start = raw(block) * kBlockBytes;
  for (auto run = lengths_.lower_bound(start); run != lengths_.end() && run->first < start + kBlockBytes;
       ++run) {
    runs.push_back(run_at(run->first, run->second));
  }
  return runs;
}

void FreeRuns::set_open(BlockId block, bool open) {
  BlockUse& use = blocks_.at(raw(block));
  if (use.open == open) return;
  const std::vector<ValuePiece> runs = runs_in(block);
  for (const ValuePiece run : runs) unlist(run);
  use.open = open;
  spoiled_bytes_ = open ? spoiled_bytes_ + use.spoiled : spoiled_bytes_ - use.spoiled;
  for (const ValuePiece run : runs) list(run);
}

std::optional<ValuePiece> FreeRuns::take(uint64_t wanted, uint64_t least, std::optional<Era> only_on) {
  wanted = std::min(wanted, kBlockBytes);
  std::optional<ValuePiece> best;
  for (const auto& [era, runs] : open_) {
    if (only_on.value_or(era) != era) continue;
    const auto fitting = runs.by_length.lower_bound({BlockId{}, 0, wanted});
    const ValuePiece run = fitting != runs.by_length.end() ? *fitting : *runs.by_length.rbegin();
    if (!best || (best->length() < wanted ? run > *best : run.length() >= wanted && run < *best)) best = run;
  }
  if (!best || best->length() < std::min(wanted, least)) return std::nullopt;
  const ValuePiece piece = run_at(best->place(), std::min(wanted, best->length()));
  occupy(piece);
  return piece;
}

uint64_t FreeRuns::free_on(Era era) const {
  const auto found = open_.find(era);
  return found == open_.end() ? 0 : found->second.bytes;
}

std::optional<Era> FreeRuns::roomiest() const {
  const auto most = std::ranges::max_element(open_, {}, [](const auto& runs) { return runs.second.bytes; });
  return most == open_.end() ? std::nullopt : std::optional(most->first);
}

bool FreeRuns::is_free(ValuePiece piece) const {
  const auto after = lengths_.upper_bound(piece.place());
  return after != lengths_.begin() &&
         piece.place() + piece.length() <= std::prev(after)->first + std::prev(after)->second;
}

void FreeRuns::occupy(ValuePiece piece) {
  const auto after = lengths_.upper_bound(piece.place());
  expect_sound(after != lengths_.begin());
  const auto [start, length] = *std::prev(after);
  const uint64_t end = piece.place() + piece.length();
  expect_sound(end <= start + length);
  unlist(run_at(start, length));
  if (start < piece.place()) list(run_at(start, piece.place() - start));
  if (end < start + length) list(run_at(end, start + length - end));
}

void FreeRuns::give_back(ValuePiece piece) {
  uint64_t start = piece.place();
  uint64_t end = start + piece.length();
  const auto next = lengths_.lower_bound(end);
  expect_sound(piece.offset() + piece.length() <= kBlockBytes &&
               (next == lengths_.begin() || std::prev(next)->first + std::prev(next)->second <= start));
  if (const auto after = lengths_.find(end); after != lengths_.end() && end % kBlockBytes != 0) {
    const ValuePiece run = run_at(end, after->second);
    end += run.length();
    unlist(run);
  }
  if (const auto after = lengths_.lower_bound(start); after != lengths_.begin() && piece.offset() != 0) {
    if (const auto [before, length] = *std::prev(after); before + length == start) {
      start = before;
      unlist(run_at(before, length));
    }
  }
  list(run_at(start, end - start));
}

void FreeRuns::spoil(ValuePiece piece) {
  BlockUse& use = blocks_.at(raw(piece.block()));
  use.spoiled += piece.length();
  if (use.open) spoiled_bytes_ += piece.length();
  note_if_empty(piece.block());
}

void FreeRuns::note_if_empty(BlockId block) {
  const BlockUse& use = blocks_[raw(block)];
  if (use.free + use.spoiled == kBlockBytes) empty_.insert(block);
}

void FreeRuns::list(ValuePiece run) {
  BlockUse& use = blocks_.at(raw(run.block()));
  lengths_[run.place()] = run.length();
  use.free += run.length();
  note_if_empty(run.block());
  if (!use.open) return;
  OpenRuns& runs = open_[use.era];
  runs.by_length.insert(run);
  runs.bytes += run.length();
  free_bytes_ += run.length();
}

void FreeRuns::unlist(ValuePiece run) {
  lengths_.erase(run.place());
  BlockUse& use = blocks_.at(raw(run.block()));
  use.free -= run.length();
  empty_.erase(run.block());
  const auto runs = open_.find(use.era);
  if (runs == open_.end() || runs->second.by_length.erase(run) == 0) return;
  free_bytes_ -= run.length();
  runs->second.bytes -= run.length();
  if (runs->second.bytes == 0) open_.erase(runs);
}

}  // namespace tenure::cache
