#include "client/cache/sharing/hint_upkeep.h"

#include "client/cache/sharing/hint_moves.h"
#include "client/cache/sharing/hints.h"
#include "client/cache/sharing/old_epoch.h"

namespace tenure::cache {
namespace {

// A full bucket loses its oldest hint, which should be one whose holder has died.
constexpr Duration kRefreshEvery = 1h;
constexpr uint32_t kEntriesAtOnce = 1 << 14;

}  // namespace

bool HintUpkeep::step() {
  const Instant now = lines_.loop().now();
  if (lines_.in_pool() != pool_ || now >= all_doubted_at_ + kRefreshEvery) {
    doubted_ = pool_ = lines_.in_pool();
    all_doubted_at_ = now;
  }
  if (refreshing_.none()) {
    doubted_ |= index_.header().lacking_hints.exchange(0);
    refreshing_ = doubted_ & lines_.prompt();
    doubted_ &= ~refreshing_;
    next_ = EntryId{1};
    spaces_.clear();
  }
  if (refreshing_.any()) refresh_some();
  return check_changed() || refreshing_.any();
}

bool HintUpkeep::has(const KeyHash& hash) const {
  const std::optional<Location> value = index_.find({hash}, Duration::max());
  return value && is_shared(index_.entry(value->entry.id()).space);
}

// A setter publishes its value itself, unless it dies first or goes by devices that have changed since.
// The index is read after the hint, so a set that comes between changes the hint, and the clearing misses.
bool HintUpkeep::check_changed() {
  const std::vector<KeyHash> hashes = loans_.take_changed(kMostHintsAtOnce);
  if (hashes.empty()) return false;
  Hints hints(lines_, hashes);
  lines_.wait();
  std::vector<size_t> lacking;
  std::vector<size_t> wrong;
  for (size_t at = 0; at < hashes.size(); ++at) {
    if (const bool is_held = has(hashes[at]); is_held != hints.names(at, lines_.head()))
      (is_held ? lacking : wrong).push_back(at);
  }
  doubted_ |= hints.publish(std::move(lacking));
  hints.clear(wrong);
  for (const size_t at : wrong) {
    if (has(hashes[at])) loans_.note_change(hashes[at]);  // the hint's count of changes may have wrapped
  }
  return hashes.size() == kMostHintsAtOnce;
}

void HintUpkeep::refresh_some() {
  std::vector<KeyHash> hashes;
  const uint32_t end = std::min(raw(next_) + kEntriesAtOnce, index_.entries_used());
  for (; raw(next_) < end && hashes.size() < kMostHintsAtOnce; next_ = next_ + 1) {
    const IndexEntry& entry = index_.entry(next_);
    if (!state::is_visible(entry.state) || !is_shared(entry.space)) continue;
    if (const NamespaceId space = entry.space; spaces_.insert(space).second) {
      OldEpoch(lines_, space).spread();
      doubted_ |= pool_ & ~lines_.prompt();  // one of them may have had it alone
    }
    const KeyHash hash{entry.hash[0], entry.hash[1]};
    if (refreshing_[hint_device(hash, pool_)]) hashes.push_back(hash);
  }
  Hints hints(lines_, hashes);
  lines_.wait();
  std::vector<size_t> own;
  for (size_t at = 0; at < hashes.size(); ++at) {
    if (has(hashes[at])) own.push_back(at);
  }
  doubted_ |= hints.publish(std::move(own));
  if (raw(next_) < index_.entries_used()) return;
  for (const size_t device : members(std::exchange(refreshing_, {}) & ~doubted_)) {
    if (lines_.has(device, Feature::kAskedClears))  // it is a newcomer there no more
      lines_.send(device, Op::kCas, bytes_of(Cas{lines_.layout(device).keepers.at(1)}));
  }
  if ((doubted_ & pool_).none()) doubted_ |= HintMoves::declare_over(lines_);
}

}  // namespace tenure::cache
