#include "client/cache/homes.h"

#include <utility>

namespace tenure::cache {
namespace {

constexpr size_t kLeastRemembered = 1 << 16;

}  // namespace

Homes::Group* Homes::group(uint64_t name) {
  for (auto* groups : {&newer_, &older_}) {
    if (const auto found = groups->find(name); found != groups->end()) return &found->second;
  }
  return nullptr;
}

std::optional<Era> Homes::find(const Grouping& batch) {
  if (const Group* own = group(batch.group)) return own->era;
  const Group* before = group(batch.after);
  return before != nullptr && !before->is_followed ? std::optional(before->era) : std::nullopt;
}

void Homes::note(const Grouping& batch, Era era) {
  if (Group* before = group(batch.after)) before->is_followed = true;
  if (Group* own = group(batch.group)) {
    own->era = era;
    return;
  }
  if (newer_.size() == kLeastRemembered) older_ = std::exchange(newer_, {});
  newer_[batch.group] = {era};
}

}  // namespace tenure::cache
