// Cuts a list of any length into the pieces that one request can carry.
#pragma once

#include <span>
#include <vector>

#include "core/protocol/wire.h"

namespace tenure {

template <typename Item>
struct RequestBatch {
  size_t first = 0;  // where it begins in the list
  std::span<Item> items;
};

// In order, and none for an empty list. They point into `list`.
template <typename Item>
std::vector<RequestBatch<Item>> batches_of(std::span<Item> list) {
  std::vector<RequestBatch<Item>> batches;
  for (size_t first = 0; first < list.size(); first += kMaxBatch) {
    batches.push_back({first, list.subspan(first, std::min<size_t>(kMaxBatch, list.size() - first))});
  }
  return batches;
}

}  // namespace tenure
