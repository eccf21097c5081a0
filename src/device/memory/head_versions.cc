#include "device/memory/head_versions.h"

#include <cstring>

namespace tenure::device {

Status HeadVersions::list(const Call& call, HeadsVersion since, Answer& answer) {
  const MutexLock lock(mutex_);
  HeadChanges changes{};
  const Status status =
      control_.load(call, {layout_.header.start, sizeof changes.front}, room_of(changes.front));
  if (status != Status::kOk) return status;
  const size_t heads = changes.front.header.heads_seen;
  known_.resize(heads);
  fresh_.resize(heads);
  const std::span room = std::as_writable_bytes(std::span(fresh_));
  if (heads > 0) control_.load(call, {layout_.heads.start, room.size()}, room);

  changes.version = version_ = version_ + 1;
  for (size_t head = 0; head < heads; ++head) {
    Known& known = known_[head];
    if (std::memcmp(&known.record, &fresh_[head], sizeof(HeadRecord)) != 0) known = {fresh_[head], version_};
    changes.listed[head] = known.changed > since;
  }
  answer.append(changes);
  for (const Known& known : known_) {
    if (known.changed > since) answer.append(known.record);
  }
  return status;
}

}  // namespace tenure::device
