#include "client/cache/overflow.h"

#include <utility>

#include "core/protocol/fair_records.h"

namespace tenure::cache {
namespace {

uint64_t in_whole_blocks(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

}  // namespace

void Overflow::evicted(NamespaceId space, uint64_t bytes, Instant now) {
  Lack& lack = lacks_[space];
  lack.fresh += bytes;
  lack.short_at = now;
}

void Overflow::waits(NamespaceId space, uint64_t bytes, Instant now) {
  Lack& lack = lacks_[space];
  lack.waiting += bytes;
  lack.short_at = now;
}

void Overflow::claimed(NamespaceId space, Instant now) {
  const auto found = lacks_.find(space);
  if (found == lacks_.end()) return;
  Lack& lack = found->second;
  const uint64_t used = std::min(lack.awaited, kBlockBytes);
  lack.awaited -= used;
  lack.fresh += used;
  lack.awaited_since = now;
}

bool Overflow::is_short(Instant now) const {
  return std::ranges::any_of(lacks_,
                             [now](const auto& each) { return now < each.second.short_at + kRefusalCounts; });
}

uint64_t Overflow::take(Instant now, absl::FunctionRef<uint64_t(NamespaceId)> may_grow_by) {
  std::erase_if(lacks_, [now](const auto& each) { return now >= each.second.short_at + kRefusalCounts; });
  uint64_t all = 0;
  for (auto& [space, lack] : lacks_) {
    // A member looks at least once a second, so by now this is not coming.
    if (now > lack.awaited_since + 2 * kRefusalCounts) lack.awaited = 0;
    if (lack.awaited == 0) lack.awaited_since = now;
    // A set that goes on waiting has asked already.
    const uint64_t waiting = in_whole_blocks(std::exchange(lack.waiting, 0));
    const uint64_t asked = std::min(std::max(std::exchange(lack.fresh, 0), beyond(waiting, lack.awaited)),
                                    beyond(in_whole_blocks(may_grow_by(space)), lack.awaited));
    lack.awaited += asked;
    all += asked;
  }
  return all;
}

}  // namespace tenure::cache
