#include "device/memory/move.h"

#include "core/protocol/grace.h"

namespace tenure::device {

void note_address(const Memory& memory, ServerName server, DeviceTime now) {
  Superblock& superblock = memory.superblock();
  if (superblock.started_as != ServerName{} && superblock.started_as != server) put(superblock.moved_at, now);
  put(superblock.started_as, server);
}

void excuse_hosts_left_behind(const Memory& memory, DeviceTime now) {
  const DeviceTime moved_at = get(memory.superblock().moved_at);
  if (moved_at == DeviceTime()) return;
  for (Head head{}; raw(head) < get(memory.header().heads_seen); head = head + 1) {
    HeadRecord& record = memory.head(head);
    if (get(record.tenancy).is_live() && get(record.heard_at) < moved_at)
      put(record.grace_until, now + kGrace);
  }
  put(memory.superblock().moved_at, {});
}

}  // namespace tenure::device
