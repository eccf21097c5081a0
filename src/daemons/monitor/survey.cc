#include "daemons/monitor/survey.h"

#include <bit>

#include "control/pool/table_scan.h"

namespace tenure::monitor {
namespace {

constexpr Duration kShortestRest = 900ms;
constexpr int kRestPerWork = 9;
constexpr Duration kLongestStep = 50ms;  // any more was a stall, which is no work
constexpr Duration kWaitStep = 10ms;

// Each device's capacity, and on to its last segment in use. One that does not answer takes no more of the
// map than the largest that does.
Task<std::vector<BlockSpan>> spans_to_show(control::PoolView& view, std::span<const control::Heads> heads) {
  std::vector<BlockSpan> spans;
  BlockCount largest = 0;
  for (size_t device = 0; device < heads.size(); ++device) {
    const cluster::DeviceConfig& config = view.config.devices[device];
    BlockCount shown = heads[device].capacity.of(config.blocks);
    if (heads[device].capacity.exceeded != 0) {
      control::ManagerPort& port = view.pool.port(DeviceIndex{} + device);
      const control::Loaded<Segment> in_use = co_await control::segments_in_use(port.reader, port.layout);
      if (!in_use.records.empty())
        shown = std::max(shown, (raw(in_use.records.back()) + BlockCount{1}) * kSegmentBlocks);
    }
    spans.push_back({config.first_block, std::clamp<BlockCount>(shown, 1, config.blocks)});
    if (heads[device].ok()) largest = std::max(largest, spans.back().blocks);
  }
  for (BlockSpan& span : spans) span.blocks = largest > 0 ? std::min(span.blocks, largest) : span.blocks;
  co_return spans;
}

}  // namespace

PoolMap::PoolMap(BlockCount pool_blocks)
    : cell_blocks(std::bit_ceil((pool_blocks + kMaxCells - 1) / kMaxCells)),
      cells((pool_blocks + cell_blocks - 1) / cell_blocks),
      free_by_size(std::bit_width(pool_blocks)) {}

void PoolMap::add(PoolBlock first, BlockCount count, std::span<const Word> words,
                  const control::Heads& heads) {
  grants_ = !heads.header.is_draining();
  for (BlockCount at = 0; at < count;) {
    const BlockCount cell_end = std::min(count, at + cell_blocks - (first + at) % cell_blocks);
    if (words.empty()) add_run(first + at, cell_end - at, Owner(), false);
    while (!words.empty() && at < cell_end) {
      const Owner owner = words[at].owner();
      const BlockCount start = at;
      while (at < cell_end && words[at].owner() == owner) ++at;
      add_run(first + start, at - start, owner, owner != Owner() && heads.is_stale(owner));
    }
    at = cell_end;
  }
}

void PoolMap::add_run(PoolBlock first, BlockCount count, Owner owner, bool stale) {
  const size_t index = first / cell_blocks;
  Cell& cell = cells[index];
  if (owner == Owner()) count = std::min(count, beyond(backed_end_, first));
  cell.read += count;
  if (owner == Owner()) {
    extent_ += grants_ ? count : 0;
    return;
  }
  end_extent();
  if (std::exchange(cell_, index) != index) std::ranges::fill(parts_, 0);
  cell.used += count;
  cell.stale += stale ? count : 0;
  const uint32_t part = parts_[raw(owner.head())] += count;
  if (part > cell.owners_part) std::tie(cell.owner, cell.owners_part) = std::pair(owner.head(), part);
}

void PoolMap::end_device() {
  end_extent();
  backed_end_ = kMaxPoolBlocks;
}

void PoolMap::end_extent() {
  if (extent_ == 0) return;
  largest_free = std::max(largest_free, extent_);
  free_by_size[std::bit_width(extent_) - 1] += extent_;
  extent_ = 0;
}

Task<std::shared_ptr<const PoolMap>> PoolMapper::latest(std::shared_ptr<control::PoolView> view,
                                                        std::vector<control::Heads> heads, Instant deadline) {
  Runtime& runtime = view->pool.runtime();
  if (!task_.running() && runtime.now() >= next_) task_ = survey(view, std::move(heads));
  while (task_.running() && runtime.now() < deadline) co_await sleep(runtime, kWaitStep);
  co_return latest_;
}

// A device that does not answer leaves its cells unread.
Task<> PoolMapper::survey(std::shared_ptr<control::PoolView> view, std::vector<control::Heads> heads) {
  Runtime& runtime = view->pool.runtime();
  Duration work{};
  Instant last_step = runtime.now();
  const auto step = [&] {
    const Instant now = runtime.now();
    work += std::min(kLongestStep, now - std::exchange(last_step, now));
  };
  const std::vector<BlockSpan> spans = co_await spans_to_show(*view, heads);
  std::vector<PoolBlock> places(1);
  for (const BlockSpan& span : spans) places.push_back(places.back() + span.blocks);
  const auto survey = std::make_shared<PoolMap>(places.back());
  survey->spans = spans;
  survey->began = std::chrono::system_clock::now();
  for (size_t device = 0; device < heads.size(); ++device) {
    survey->whole &= !heads[device].is_unreached();
    if (!heads[device].ok()) continue;
    control::ManagerPort& port = view->pool.port(DeviceIndex{} + device);
    survey->back_only_before(places[device] + heads[device].capacity.of(port.layout.blocks));
    BlockCount next = 0;
    const auto add_up_to = [&](BlockCount end, std::span<const Word> words) {
      const BlockCount count = beyond(std::min(end, spans[device].blocks), next);
      survey->add(places[device] + next, count, words, heads[device]);
      next = end;
    };
    const control::StretchVisitor visit = [&](const control::TableStretch& words) {
      add_up_to(raw(words.first), {});
      add_up_to(next + words.size(), read_all<Word>(words.bytes));
      step();
    };
    const Status status = co_await control::scan_table(port.reader, port.layout, visit);
    if (status == Status::kOk) add_up_to(port.layout.blocks, {});
    survey->whole &= status == Status::kOk;
    survey->end_device();
    step();
  }
  latest_ = survey;
  next_ = runtime.now() + std::max(kShortestRest, kRestPerWork * work);
}

}  // namespace tenure::monitor
