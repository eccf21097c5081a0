// Contiguous claims: finding a run of adjacent free blocks.
#include <cstddef>

#include "worker/placement.h"

namespace tenure::worker {
namespace {

using Scope = Scout::Scope;

constexpr unsigned kWindowsToTry = 2;
constexpr unsigned kMostRaces = 16;
constexpr size_t kSpansAtOnce = 8;
constexpr Duration kFruitlessFor = 5s;

}  // namespace

Task<std::optional<Failure>> Placement::gather_run(BlockCount count, Entries& out) {
  // A run of a segment or more would only strip the stock that small claims are about to need.
  bool taken = count < kSegmentBlocks && stock_.take_run(count, out);
  for (unsigned windows = 0, races = 0; !taken;) {
    const bool whole = windows >= kWindowsToTry;
    const std::optional<Survey> survey = co_await scout_.survey(whole ? Scope::kWhole : Scope::kWindow);
    if (!survey) co_return Failure::kFenced;
    if (scout_.free() < count) co_return Failure::kFull;

    const std::optional<Span> span =
        co_await find_span(*survey, count, whole ? Manners::kTakeOver : Manners::kKeepOut);
    if (!span && !whole) {
      ++windows;
      continue;
    }
    if (!span || ++races > kMostRaces) {
      const Range wanted{port_.layout().header.start + offsetof(ControlHeader, wanted), sizeof count};
      port_.claims().send(Op::kStore, bytes_of(wanted), bytes_of(count), [](const ReplyView&) {});
      co_return Failure::kFragmented;
    }
    std::vector<Segment> segments;
    for (uint32_t index = 0; index < span->count; ++index) segments.push_back(span->first + index);
    co_await scout_.move_into(*survey, segments, true);
    taken = stock_.take_run(count, out);
    // Stock that nobody is asking for would keep others out of segments that are still empty.
    if (!taken) {
      for (const Segment segment : segments) stock_.forget(segment);
    }
  }
  mark_taken(out);
  co_return std::nullopt;
}

Task<std::optional<Span>> Placement::find_span(const Survey& survey, BlockCount count, Manners manners) {
  std::optional<Span> empty = empty_span(survey, count, Manners::kKeepOut);
  if (!empty) empty = empty_span(survey, count, manners);
  if (empty && count >= kSegmentBlocks) co_return empty;

  // A short run fills a gap if one is at hand. The search goes on past that only for the promise that a claim
  // which fits a quiet pool is granted, and is not repeated while nothing has changed.
  const Instant now = port_.runtime().now();
  const bool tried = count >= fruitless_.count && scout_.free() == fruitless_.free && now < fruitless_.until;
  const bool thorough = !empty && manners == Manners::kTakeOver && !scout_.rivals_active() && !tried;
  const std::vector<Span> likely = likely_spans(survey, count, manners);
  for (size_t first = 0; first < likely.size() && (first == 0 || thorough); first += kSpansAtOnce) {
    const auto some = std::span(likely).subspan(first, std::min(kSpansAtOnce, likely.size() - first));
    const std::optional<Span> gap = co_await scout_.find_run(some, count);
    if (gap) co_return gap;
  }
  if (thorough) fruitless_ = {count, scout_.free(), now + kFruitlessFor};
  co_return empty;
}

}  // namespace tenure::worker
