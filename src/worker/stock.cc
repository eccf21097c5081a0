#include "worker/stock.h"

#include <algorithm>

namespace tenure::worker {

std::vector<Stock::Shelf>::iterator Stock::find(Segment segment) {
  return std::ranges::find(shelves_, segment, &Shelf::segment);
}

void Stock::put(Shelf shelf) {
  forget(shelf.segment);
  std::erase_if(left_, [&](const auto& left) { return left.first == shelf.segment; });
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

void Stock::put_back(const Entry& entry) {
  const auto shelf = find(segment_of(entry.block));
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

Entries Stock::blocks_for_runs() const {
  std::vector<const Shelf*> in_order;
  for (const Shelf& shelf : shelves_) {
    if (shelf.for_runs) in_order.push_back(&shelf);
  }
  std::ranges::sort(in_order, {}, &Shelf::segment);
  Entries all;
  for (const Shelf* shelf : in_order) all.insert(all.end(), shelf->free.rbegin(), shelf->free.rend());
  return all;
}

bool Stock::take_run(BlockCount count, Entries& out) {
  const Entries all = blocks_for_runs();
  const std::span<const Entry> run = first_run(all, count);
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
    if (shelf.free.empty()) left_.emplace_back(shelf.segment, shelf.home);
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
