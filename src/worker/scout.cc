#include "worker/scout.h"

#include <algorithm>
#include <cstddef>

namespace tenure::worker {
namespace {

constexpr uint32_t kWindowSegments = 512;
constexpr size_t kLeftToRival = 96;
constexpr Duration kHomeLease = 3s;
constexpr Duration kHomeRenewal = 1s;

}  // namespace

Task<std::optional<Survey>> Scout::survey(Scope scope) {
  const Layout& layout = port_.layout();
  Survey survey;
  uint32_t count = scope == Scope::kTotal ? 0 : layout.segments();
  if (scope == Scope::kWindow) {
    const uint64_t windows = std::max(1U, count / kWindowSegments);
    const uint64_t window = port_.runtime().random() % windows;
    survey.first = Segment{} + window * count / windows;
    count = (window + 1) * count / windows - raw(survey.first);
  }
  std::vector<Range> ranges(1, {layout.header.start + offsetof(ControlHeader, free), sizeof(BlockCount)});
  if (count > 0) {
    ranges.push_back({layout.homes.at(raw(survey.first)), count * sizeof(Home)});
    ranges.push_back({layout.occupancy.at(raw(survey.first)), count * sizeof(Occupancy)});
  }
  Gauge::Look look = gauge_.begin_look(port_.runtime().now());
  const uint64_t link = port_.claims().links_opened();
  const std::optional<Reply> reply = co_await port_.read(ranges);
  if (!reply) co_return std::nullopt;

  const ByteView payload = reply->payload;
  look.resent = link != port_.claims().links_opened();
  gauge_.end_look(look, read_as<BlockCount>(payload));
  surveyed_on_device_ = reply->now;
  surveyed_at_ = port_.runtime().now();

  const ByteView homes = payload.subspan(sizeof(BlockCount));
  const ByteView occupancy = homes.subspan(count * sizeof(Home));
  survey.sites.resize(count);
  for (uint32_t index = 0; index < count; ++index) {
    const auto home = read_as<Home>(homes, index);
    const auto free =
        static_cast<uint16_t>(layout.blocks_in(survey.first + index) - read_as<Occupancy>(occupancy, index));
    survey.sites[index] = {free, 0, free == kSegmentBlocks, home.stands_at(reply->now), home};
  }
  for (const Stock::Shelf& shelf : stock_.shelves()) {
    const uint32_t index = raw(shelf.segment) - raw(survey.first);
    if (index < count && !shelf.for_runs) survey.sites[index].stocked = shelf.free.size();
  }
  co_return survey;
}

Task<> Scout::move_into(const Survey& survey, std::vector<Segment> segments, Aim aim) {
  const Layout& layout = port_.layout();
  const Home home = new_home();
  std::vector<Cas> hints;
  std::vector<Range> tables;
  for (const Segment segment : segments) {
    hints.push_back({layout.homes.at(raw(segment)), survey.at(segment).home.bits(), home.bits()});
    tables.push_back(table_range(segment, 1));
  }
  vacate_left(hints);
  Future<Reply> hinting = port_.claims().cas(hints);
  const std::optional<Reply> words = co_await port_.read(tables);
  const Reply hinted = co_await hinting;
  if (!words) co_return;

  const std::vector<Miss> beaten = read_all<Miss>(hinted.payload);
  const Instant renew_at =
      port_.runtime().now() + (aim == Aim::kRun ? kHomeLease - kHomeRenewal : kHomeRenewal);
  ByteView rest = words->payload;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    const ByteView table = rest.first(tables[index].length);
    rest = rest.subspan(table.size());
    const bool shared = survey.at(segments[index]).taken && aim != Aim::kRun;
    if (std::ranges::count(beaten, index, &Miss::index) > 0 && !(shared && aim == Aim::kNeeded)) continue;

    Entries free = free_entries(segments[index], table);
    std::ranges::reverse(free);
    // The other worker goes on from the lowest block until it notices, so leave it some, and start anywhere
    // else.
    if (shared && aim == Aim::kAhead && free.size() > 2 * kLeftToRival) {
      free.resize(free.size() - kLeftToRival);
    }
    if (shared && !free.empty()) {
      std::ranges::rotate(free,
                          free.begin() + static_cast<ptrdiff_t>(port_.runtime().random() % free.size()));
    }
    stock_.put({segments[index], home, renew_at, std::move(free), aim == Aim::kRun});
  }
}

void Scout::vacate_left(std::vector<Cas>& hints) {
  for (const Stock::Shelf& left : stock_.take_left()) {
    const Home vacant = left.for_runs ? Home::of_runs() : Home();
    if (hints.size() < kMaxBatch)
      hints.push_back({port_.layout().homes.at(raw(left.segment)), left.home.bits(), vacant.bits()});
  }
}

void Scout::move_out() {
  std::vector<Cas> hints;
  vacate_left(hints);
  if (!hints.empty()) port_.claims().send(Op::kCas, bytes_of_all(hints), {}, [](const ReplyView&) {});
}

Task<std::optional<Span>> Scout::find_run(std::span<const Span> spans, BlockCount blocks) {
  std::vector<Range> tables;
  for (const Span& span : spans) tables.push_back(table_range(span.first, span.count));
  const std::optional<Reply> words = co_await port_.read(tables);
  if (!words) co_return std::nullopt;

  ByteView rest = words->payload;
  for (size_t index = 0; index < spans.size(); ++index) {
    const Entries free = free_entries(spans[index].first, rest.first(tables[index].length));
    rest = rest.subspan(tables[index].length);
    const std::span<const Entry> run = first_run(free, blocks);
    if (run.empty()) continue;
    const Segment first = segment_of(run.front().block);
    co_return Span{first, raw(segment_of(run.back().block)) - raw(first) + 1};
  }
  co_return std::nullopt;
}

void Scout::renew_homes(Instant now) {
  if (now < next_renewal_) return;
  next_renewal_ = now + kHomeRenewal;
  const Home home = new_home();
  std::vector<Cas> hints;
  std::vector<Segment> segments;
  std::vector<Segment> lapsing;
  for (Stock::Shelf& shelf : stock_.shelves()) {
    if (now < shelf.renew_at || hints.size() == kMaxBatch) continue;
    if (shelf.for_runs) {
      lapsing.push_back(shelf.segment);
      continue;
    }
    hints.push_back({port_.layout().homes.at(raw(shelf.segment)), shelf.home.bits(), home.bits()});
    segments.push_back(shelf.segment);
    shelf.home = home;
  }
  for (const Segment segment : lapsing) stock_.forget(segment);
  if (hints.empty()) return;
  port_.claims().send(Op::kCas, bytes_of_all(hints), {}, [this, segments](const ReplyView& reply) {
    for (const Miss& miss : read_all<Miss>(reply.payload)) stock_.forget(segments[miss.index]);
  });
}

Range Scout::table_range(Segment first, uint32_t count) const {
  const Layout& layout = port_.layout();
  const BlockCount begin = raw(first_block_of(first));
  const BlockCount end = std::min(layout.blocks, begin + BlockCount{count} * kSegmentBlocks);
  return {layout.table.at(begin), (end - begin) * sizeof(Word)};
}

Entries Scout::free_entries(Segment first, ByteView words) const {
  // With no branch, since free and used blocks lie at random.
  Entries free(words.size() / sizeof(Word));
  Entry* next = free.data();
  for (size_t index = 0; index < words.size() / sizeof(Word); ++index) {
    *next = {first_block_of(first) + index, read_as<Word>(words, index)};
    next += static_cast<int>(next->word.is_free()) & static_cast<int>(!port_.is_mine(next->block));
  }
  return {free.data(), next};
}

Home Scout::new_home() const {
  const DeviceTime now = surveyed_on_device_ + (port_.runtime().now() - surveyed_at_);
  return {port_.identity().head, port_.identity().slot, now + kHomeLease};
}

}  // namespace tenure::worker
