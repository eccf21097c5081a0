#include "device/memory/progress.h"

#include <sodium.h>

#include "core/protocol/rest.h"

namespace tenure::device {
namespace {

constexpr Duration kLongestDoubt = 1s;
constexpr Duration kLongestBeatGap = 500ms;

// The heads that were beating when the memory ends. An agent that had stopped, or rested, cannot tell what
// came after.
std::bitset<kMaxHeads> witnesses_in(const Memory& memory) {
  std::bitset<kMaxHeads> witnesses;
  const std::span heads(&memory.head(Head{}), memory.header().heads_seen);
  if (heads.empty()) return witnesses;
  const DeviceTime last_beat = std::ranges::max(heads, {}, &HeadRecord::heard_at).heard_at;
  for (size_t head = 0; head < heads.size(); ++head) {
    witnesses[head] = heads[head].tenancy.is_live() && rest_of(heads[head]) == 0s &&
                      heads[head].heard_at + kLongestBeatGap >= last_beat;
  }
  return witnesses;
}

// A link's token is the time at which it was dialled.
bool has_let_in_a_worker(const Memory& memory, DeviceTime since) {
  for (Head head{}; raw(head) < get(memory.header().heads_seen); head = head + 1) {
    for (const auto& seats : memory.tokens(head).workers) {
      for (const HeadTokens::Seat& seat : seats) {
        if (get(seat.latest.token) >= since) return true;
      }
    }
  }
  return false;
}

}  // namespace

// A kill between any two of these stores leaves a pause that is empty or true.
Progress::Progress(Memory& memory, const Key& key, DeviceTime now)
    : memory_(memory),
      superblock_(memory.superblock()),
      key_(key),
      id_(superblock_.info.id),
      started_(now),
      is_new_(memory.is_new()),
      header_(memory.header()),
      unheard_(witnesses_in(memory)) {
  Pause& pause = superblock_.pauses[superblock_.starts % superblock_.pauses.size()];
  put(pause.before, {});
  put(pause.after, superblock_.last_milestone);
  put(pause.before, now);
  put(superblock_.starts, superblock_.starts + 1);
  raise_to(superblock_.last_milestone, now);
}

void Progress::begin_wait(DeviceTime now) {
  std::call_once(wait_began_, [&] {
    put(header_.restart, is_new_ ? DeviceTime() : now + kLongestDoubt);
    put(header_.in_doubt_until, header_.restart);
  });
}

// The input is shorter than the Identity which keys are derived from, so no signature is part of a key.
Milestone Progress::sign(DeviceTime at) const {
  Milestone milestone{id_, at};
  crypto_generichash(milestone.signature.data(), milestone.signature.size(),
                     reinterpret_cast<unsigned char*>(&milestone), offsetof(Milestone, signature),
                     key_.data(), key_.size());
  return milestone;
}

Milestone Progress::milestone(DeviceTime now) {
  raise_to(superblock_.last_milestone, now);
  return sign(get(superblock_.last_milestone));
}

Milestone Progress::beat_milestone(DeviceTime now) {
  put(superblock_.has_beat_milestones, 1);
  return milestone(now);
}

// Only the loss of the memory needs a signature. A milestone that the last root key signed must still end the
// doubt.
std::optional<Progress::LateLoss> Progress::judge(const Milestone& shown, Role role,
                                                  std::optional<Head> beating) {
  if (shown.device != id_) return std::nullopt;
  const auto has_it = [&](const Pause& pause) { return pause.after < shown.at && shown.at < pause.before; };
  const auto pause = std::ranges::find_if(superblock_.pauses, has_it);
  const bool is_future = shown.at > get(superblock_.last_milestone);
  if (is_future || pause != superblock_.pauses.end()) {
    if (crypto_verify_16(shown.signature.data(), sign(shown.at).signature.data()) != 0) return std::nullopt;
    const LateLoss loss{is_future ? started_ : pause->before, is_future};
    // Daemons' milestones are recent, so the clock would soon hide those of the other hosts.
    if ((role == Role::kWorker || !is_future) && has_let_in_a_worker(memory_, loss.start)) return loss;
    put(superblock_.info.id, DeviceId{}, std::memory_order_seq_cst);
  } else if (beating && shown.at < started_) {
    // It takes most of them, since an agent that stopped just as a copy was made has no later milestone
    // either.
    const std::lock_guard lock(counting_);
    unheard_.reset(raw(*beating));
    if (2 * unheard_.count() < witnesses_) put(header_.in_doubt_until, {});
  }
  return std::nullopt;
}

}  // namespace tenure::device
