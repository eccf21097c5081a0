// Placement's choices, as plain functions of a picture of some segments. A wrong picture costs a retry.
#pragma once

#include <optional>
#include <vector>

#include "protocol/layout.h"

namespace tenure::worker {

struct Survey {
  struct Site {
    uint16_t free = 0;
    uint16_t stocked = 0;  // how many the worker knows of already
    bool empty = false;    // wholly free, and of full length
    bool taken = false;    // somebody's home
    Home home;
  };

  Segment first{};
  std::vector<Site> sites;

  const Site& at(Segment segment) const { return sites[raw(segment) - raw(first)]; }
};

enum class Manners : uint8_t {
  kKeepOut,   // of others' homes
  kTakeOver,  // others' homes too, when nothing else will do
};

// Segments from which to take scattered blocks, best first: `needed` now, and `ahead` more if they come
// cheaply. It passes over fewer than `spread` of the best, by chance.
std::vector<Segment> choose_homes(const Survey& survey, BlockCount needed, BlockCount ahead, uint64_t chance,
                                  uint32_t spread = 1);

// Less, the more of the segments are homes already: if all were, every restock would take one over.
BlockCount fair_helping(const Survey& survey, BlockCount wanted);

// Adjacent segments that may hold a run.
struct Span {
  Segment first{};
  uint32_t count = 0;
  bool operator==(const Span&) const = default;
};

// The first of the shortest stretch of empty segments that holds `blocks`, so that long stretches survive.
std::optional<Span> empty_span(const Survey& survey, BlockCount blocks, Manners manners);

// An empty segment to keep ready for the next run, unless they are too few for that.
std::optional<Span> spare_span(const Survey& survey);

// Spans with used segments in them that have `blocks` free, the roomiest first. Only the table can tell
// whether those blocks are adjacent. With kKeepOut, only segments that were last used for runs.
// With kTakeOver, every run that exists lies in one of these or in
// empty_span.
std::vector<Span> likely_spans(const Survey& survey, BlockCount blocks, Manners manners);

}  // namespace tenure::worker
