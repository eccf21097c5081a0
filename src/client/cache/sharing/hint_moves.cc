#include "client/cache/sharing/hint_moves.h"

#include "client/cache/sharing/canvass.h"

namespace tenure::cache {
namespace {

// A device joins once and leaves once, so this names the set.
size_t changes_of(const Lines& lines) { return 2 * lines.devices() - lines.in_pool().count(); }

KeyHash declaration(size_t changes, Head keeper) {
  const uint64_t number = changes * kMaxHeads + raw(keeper);
  return {number, number << 29};
}

}  // namespace

DeviceSet HintMoves::declare_over(Lines& lines) {
  const KeyHash hash = declaration(changes_of(lines), lines.head());
  Hints hints(lines, {&hash, 1});
  lines.wait();
  return hints.publish({0});
}

std::vector<Head> HintMoves::declarers(Lines& lines) {
  std::vector<KeyHash> hashes;
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1)
    hashes.push_back(declaration(changes_of(lines), head));
  Hints hints(lines, hashes);
  lines.wait();
  std::vector<Head> heads;
  for (Head head{}; raw(head) < kMaxHeads; head = head + 1) {
    if (head != lines.head() && hints.names(raw(head), head)) heads.push_back(head);
  }
  return heads;
}

bool HintMoves::were_over(const Lines& lines) {
  const MutexLock lock(mutex_);
  return changes_of(lines) == over_after_ && known_since_ <= lines.began();
}

bool HintMoves::may_lack_a_keeper(const Hints& hints) {
  const Enrolments& seen = hints.enrolments();
  const MutexLock lock(mutex_);
  for (const auto& [head, devices] : seen) keepers_.insert(head);
  return hints.heard().any() && std::ranges::any_of(keepers_, [&](Head head) {
           return !seen.contains(head) || seen.at(head) != hints.heard();
         });
}

void HintMoves::note_keepers(std::span<const Head> others) {
  const MutexLock lock(mutex_);
  keepers_ = {others.begin(), others.end()};
}

void HintMoves::look(Lines& lines) {
  if (were_over(lines) || lines.prompt() != lines.in_pool()) return;
  const size_t changes = changes_of(lines);
  const Roll roll = load_roll(lines);
  if (!roll.is_whole) return;
  note_keepers(roll.others);
  std::vector<KeyHash> hashes(roll.others.size());
  std::ranges::transform(roll.others, hashes.begin(), std::bind_front(declaration, changes));
  Hints hints(lines, hashes);
  lines.wait();
  for (size_t at = 0; at < hashes.size(); ++at) {
    if (!hints.names(at, roll.others[at]) && !hints.is_flagged(at)) return;
  }
  const MutexLock lock(mutex_);
  if (changes <= over_after_) return;
  over_after_ = changes;
  known_since_ = lines.loop().now();
}

}  // namespace tenure::cache
