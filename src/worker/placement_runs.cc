// Contiguous claims: finding a run of adjacent free blocks.
#include <cstddef>

#include "worker/placement.h"

namespace tenure::worker {
namespace {

using Scope = Scout::Scope;

constexpr unsigned kWindowsToTry = 2;
constexpr unsigned kMostRaces = 64;
constexpr Duration kRaceBackoff = 20us;
constexpr size_t kSpansAtOnce = 8;
// Homes kept for runs, besides the newest. More would hide their gaps from other workers.
constexpr size_t kRunShelves = 1;
constexpr Duration kFruitlessFor = 5s;

}  // namespace

Task<std::optional<Failure>> Placement::gather_run(Need need, Entries& out) {
  const BlockCount count = need.blocks;
  last_run_ = count;
  scout_.renew_homes(port_.runtime().now());
  uint64_t runs_before = runs_taken_;
  for (unsigned windows = 0, races = 0; !stock_.take_run(count, out); ++races) {
    // Losing to this worker's other claims is no sign that room is short.
    if (races == kMostRaces && std::exchange(runs_before, runs_taken_) != runs_taken_) races /= 2;
    if (gauge_.lacks(need) || gauge_.gives_way(need)) co_return Failure::kFull;
    // Rivals that saw the same span would go on colliding in step.
    if (races > kWindowsToTry) {
      co_await sleep(port_.runtime(), Duration(port_.runtime().random() % (kRaceBackoff * races).count()));
    }
    const bool whole = windows >= kWindowsToTry;
    const std::optional<Survey> survey = co_await scout_.survey(whole ? Scope::kWhole : Scope::kWindow);
    if (!survey) co_return Failure::kFenced;
    if (gauge_.lacks(need)) co_return Failure::kFull;

    const std::optional<Span> span =
        co_await find_span(*survey, count, whole ? Manners::kTakeOver : Manners::kKeepOut);
    if (span && races < kMostRaces) {
      co_await move_into(*survey, *span);
    } else if (!whole) {
      ++windows;
    } else {
      const Range wanted{port_.layout().header.start + offsetof(ControlHeader, wanted), sizeof count};
      port_.claims().send(Op::kStore, bytes_of(wanted), bytes_of(count), [](const ReplyView&) {});
      co_return Failure::kFragmented;
    }
  }
  mark_taken(out);
  ++runs_taken_;
  co_return std::nullopt;
}

Task<> Placement::move_into(const Survey& survey, Span span) {
  std::vector<Segment> segments;
  for (uint32_t index = 0; index < span.count; ++index) segments.push_back(span.first + index);
  stock_.keep_for_runs(kRunShelves);
  co_await scout_.move_into(survey, std::move(segments), Scout::Aim::kRun);
}

// So that the next run of up to a segment takes one round trip, like any other claim.
Task<> Placement::ready_next_run(BlockCount count) {
  co_await sleep(port_.runtime(), 0s);  // after the claim has left
  if (count > kSegmentBlocks || stock_.has_run(count)) co_return;
  const std::optional<Survey> survey = co_await scout_.survey(Scope::kWindow);
  if (!survey) co_return;
  std::optional<Span> span = spare_span(*survey);
  if (span && count < kSegmentBlocks) span = co_await find_span(*survey, count, Manners::kKeepOut);
  if (span) co_await move_into(*survey, *span);
}

Task<std::optional<Span>> Placement::find_span(const Survey& survey, BlockCount count, Manners manners) {
  std::optional<Span> empty = empty_span(survey, count, Manners::kKeepOut);
  if (!empty) empty = empty_span(survey, count, manners);
  if (empty && count >= kSegmentBlocks) co_return empty;

  // A short run fills a gap if one is at hand. The search goes on past that only for the promise that a claim
  // which fits a quiet pool is granted, and is not repeated while nothing has changed.
  const Instant now = port_.runtime().now();
  const bool tried = count >= fruitless_.count && gauge_.free() == fruitless_.free && now < fruitless_.until;
  const bool thorough = !empty && manners == Manners::kTakeOver && !gauge_.rivals_active() && !tried;
  std::vector<Span> likely = likely_spans(survey, count, manners);
  // Everyone who is looking sees the same roomiest ones, so begin anywhere in the roomier half.
  if (manners == Manners::kKeepOut) {
    const auto first = static_cast<ptrdiff_t>(port_.runtime().random() % (likely.size() / 2 + 1));
    std::ranges::rotate(likely, likely.begin() + first);
  }
  for (size_t first = 0; first < likely.size() && (first == 0 || thorough); first += kSpansAtOnce) {
    const auto some = std::span(likely).subspan(first, std::min(kSpansAtOnce, likely.size() - first));
    const std::optional<Span> gap = co_await scout_.find_run(some, count);
    if (gap) co_return gap;
  }
  if (thorough) fruitless_ = {count, gauge_.free(), now + kFruitlessFor};
  co_return empty;
}

}  // namespace tenure::worker
