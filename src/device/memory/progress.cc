#include "device/memory/progress.h"

#include <sodium.h>

namespace tenure::device {
namespace {

constexpr Duration kLongestDoubt = 1s;

}  // namespace

// A kill between any two of these stores leaves a pause that is empty or true.
Progress::Progress(Memory& memory, const Key& key, DeviceTime now)
    : superblock_(memory.superblock()),
      key_(key),
      id_(superblock_.info.id),
      started_(now),
      is_new_(memory.is_new()),
      in_doubt_until_(memory.header().in_doubt_until) {
  Pause& pause = superblock_.pauses[superblock_.starts % superblock_.pauses.size()];
  put(pause.before, {});
  put(pause.after, superblock_.marked);
  put(pause.before, now);
  put(superblock_.starts, superblock_.starts + 1);
  raise_to(superblock_.marked, now);
}

void Progress::begin_wait(DeviceTime now) {
  std::call_once(wait_began_, [&] { put(in_doubt_until_, is_new_ ? DeviceTime() : now + kLongestDoubt); });
}

// The input is shorter than the Identity which keys are derived from, so no signature is part of a key.
ProgressMark Progress::sign(DeviceTime at) const {
  ProgressMark mark{id_, at};
  crypto_generichash(mark.signature.data(), mark.signature.size(), reinterpret_cast<unsigned char*>(&mark),
                     offsetof(ProgressMark, signature), key_.data(), key_.size());
  return mark;
}

ProgressMark Progress::mark(DeviceTime now) {
  raise_to(superblock_.marked, now);
  return sign(get(superblock_.marked));
}

ProgressMark Progress::mark_beat(DeviceTime now) {
  put(superblock_.has_marked_beats, 1);
  return mark(now);
}

void Progress::judge(const ProgressMark& shown, bool of_a_beat) {
  if (crypto_verify_16(shown.signature.data(), sign(shown.at).signature.data()) != 0) return;
  const auto has_it = [&](const Pause& pause) { return pause.after < shown.at && shown.at < pause.before; };
  if (shown.at > get(superblock_.marked) || std::ranges::any_of(superblock_.pauses, has_it)) {
    put(superblock_.info.id, DeviceId{}, std::memory_order_seq_cst);
  } else if (of_a_beat && shown.at < started_) {
    put(in_doubt_until_, {});
  }
}

}  // namespace tenure::device
