#include "device/memory/move.h"

#include "core/protocol/grace.h"

namespace tenure::device {
namespace {

void excuse_hosts(const Memory& memory, DeviceTime unheard_since, DeviceTime now) {
  for (Head head{}; raw(head) < get(memory.header().heads_seen); head = head + 1) {
    HeadRecord& record = memory.head(head);
    if (get(record.tenancy).is_live() && get(record.heard_at) < unheard_since)
      put(record.grace_until, now + kGrace);
  }
}

}  // namespace

void note_address(const Memory& memory, ServerName server, DeviceTime now) {
  Superblock& superblock = memory.superblock();
  if (superblock.started_as != ServerName{} && superblock.started_as != server) put(superblock.moved_at, now);
  put(superblock.started_as, server);
}

void excuse_hosts_left_behind(const Memory& memory, DeviceTime now) {
  const DeviceTime moved_at = get(memory.superblock().moved_at);
  if (moved_at == DeviceTime()) return;
  excuse_hosts(memory, moved_at, now);
  put(memory.superblock().moved_at, {});
}

// A host that is still heard may be beating at the old address, which can end at any time.
void DialledAddress::review(DeviceTime now) {
  const uint64_t dialled =
      get(memory_.at<uint64_t>(memory_.layout().header.start + DeviceFile::kDialledOffset));
  if (dialled != 0 && last_.exchange(dialled) != dialled) excuse_hosts(memory_, DeviceTime::max(), now);
}

}  // namespace tenure::device
