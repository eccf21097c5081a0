// Table entries, first in and first out, that always lie side by side in memory.
#pragma once

#include <span>
#include <vector>

#include "control/offers/table_session.h"

namespace tenure::worker {

class EntryQueue {
 public:
  using Entry = offers::TableEntry;

  size_t size() const { return entries_.size() - first_; }
  std::span<const Entry> all() const { return std::span(entries_).subspan(first_); }

  void push(std::span<const Entry> entries) {
    if (first_ > size()) close_gap();
    for (const Entry& entry : entries) entries_.push_back(entry);
  }
  // They stay valid until the next push. REQUIRES: there are that many.
  std::span<const Entry> pop(size_t count) {
    return std::span(entries_).subspan(std::exchange(first_, first_ + count), count);
  }

 private:
  void close_gap() {
    const bool oversized = entries_.capacity() > 4 * std::max<size_t>(entries_.size(), kMaxBatch);
    entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(std::exchange(first_, 0)));
    if (oversized) entries_.shrink_to_fit();
  }

  std::vector<Entry> entries_;
  size_t first_ = 0;
};

}  // namespace tenure::worker
