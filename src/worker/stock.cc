#include "worker/stock.h"

#include <algorithm>

namespace tenure::worker {

std::vector<Stock::Shelf>::iterator Stock::find(Segment segment) {
  return std::ranges::find(shelves_, segment, &Shelf::segment);
}

void Stock::put(Shelf shelf) {
  forget(shelf.segment);
  std::erase_if(left_, [&](const auto& left) { return left.segment == shelf.segment; });
  if (!shelf.for_runs) size_ += shelf.free.size();
  shelves_.push_back(std::move(shelf));
  if (shelves_.back().free.empty()) leave_bare_shelves();
}

void Stock::forget(Segment segment) {
  const auto shelf = find(segment);
  if (shelf == shelves_.end()) return;
  if (!shelf->for_runs) size_ -= shelf->free.size();
  shelf->free.clear();
  leave_bare_shelves();
}

void Stock::put_back(const Entry& entry, Keep keep) {
  const Segment segment = segment_of(entry.block);
  auto shelf = find(segment);
  if (shelf == shelves_.end() && keep == Keep::kAnywhere) {
    shelf = shelves_.insert(shelf, {.segment = segment, .renew_at = Instant::max()});  // with no hint
  }
  if (shelf == shelves_.end() || shelf->for_runs) return;
  shelf->free.push_back(entry);
  ++size_;
}

void Stock::take(BlockCount count, Entries& out) {
  size_ -= count;
  bool bared = false;
  for (auto shelf = shelves_.begin(); count > 0; ++shelf) {
    if (shelf->for_runs) continue;
    const auto taken = static_cast<ptrdiff_t>(std::min<BlockCount>(count, shelf->free.size()));
    out.insert(out.end(), shelf->free.rbegin(), shelf->free.rbegin() + taken);
    shelf->free.erase(shelf->free.end() - taken, shelf->free.end());
    count -= taken;
    bared |= shelf->free.empty();
  }
  if (bared) leave_bare_shelves();
}

// The fullest first.
std::vector<const Stock::Shelf*> Stock::shelves_for_runs() const {
  std::vector<const Shelf*> found;
  for (const Shelf& shelf : shelves_) {
    if (shelf.for_runs) found.push_back(&shelf);
  }
  std::ranges::stable_sort(found, {}, [](const Shelf* shelf) { return shelf->free.size(); });
  return found;
}

// Within one shelf if it can, so that a short run does not break into an empty segment.
Entries Stock::find_run(BlockCount count) const {
  const auto run_in = [count](std::span<const Shelf* const> shelves) {
    Entries rising;
    for (const Shelf* shelf : shelves) rising.insert(rising.end(), shelf->free.rbegin(), shelf->free.rend());
    const std::span<const Entry> run = first_run(rising, count);
    return Entries(run.begin(), run.end());
  };
  std::vector<const Shelf*> shelves = shelves_for_runs();
  for (const Shelf* const& shelf : shelves) {
    if (shelf->free.size() < count) continue;
    if (Entries run = run_in(std::span(&shelf, 1)); !run.empty()) return run;
  }
  std::ranges::sort(shelves, {}, &Shelf::segment);
  return run_in(shelves);
}

void Stock::keep_for_runs(size_t count) {
  for (auto shelves = shelves_for_runs(); shelves.size() > count; shelves = shelves_for_runs())
    forget(shelves.front()->segment);
}

bool Stock::take_run(BlockCount count, Entries& out) {
  const Entries run = find_run(count);
  if (run.empty()) return false;

  out.insert(out.end(), run.begin(), run.end());
  const auto in_run = [&](const Entry& e) {
    return e.block >= run.front().block && e.block <= run.back().block;
  };
  for (Shelf& shelf : shelves_) {
    if (shelf.for_runs) {
      shelf.free.erase(std::remove_if(shelf.free.begin(), shelf.free.end(), in_run), shelf.free.end());
    }
  }
  leave_bare_shelves();
  return true;
}

void Stock::leave_bare_shelves() {
  std::erase_if(shelves_, [this](const Shelf& shelf) {
    if (shelf.free.empty() && shelf.home != Home()) left_.push_back(shelf);
    return shelf.free.empty();
  });
}

std::span<const Entry> first_run(std::span<const Entry> free, BlockCount count) {
  for (size_t first = 0; first + count <= free.size(); ++first) {
    if (free[first + count - 1].block == free[first].block + (count - 1)) return free.subspan(first, count);
  }
  return {};
}

}  // namespace tenure::worker
