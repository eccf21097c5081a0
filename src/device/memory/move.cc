#include "device/memory/move.h"

#include "core/protocol/grace.h"

namespace tenure::device {
namespace {

void excuse_hosts(const Memory& memory, DeviceTime unheard_since, DeviceTime now) {
  for (Head head{}; raw(head) < get(memory.header().heads_seen); head = head + 1) {
    HeadRecord& record = memory.head(head);
    if (get(record.tenancy).is_live() && get(record.heard_at) < unheard_since)
      put(record.grace_until, excuse_from(now));
  }
}

}  // namespace

void note_address(const Memory& memory, ServerName server, DeviceTime now) {
  Superblock& superblock = memory.superblock();
  if (superblock.started_as != ServerName{} && superblock.started_as != server) put(superblock.moved_at, now);
  if (superblock.dialled_as == 0)
    put(superblock.dialled_as, raw(superblock.started_as != ServerName{} ? superblock.started_as : server));
  put(superblock.started_as, server);
}

void excuse_hosts_left_behind(const Memory& memory, DeviceTime now) {
  const DeviceTime moved_at = get(memory.superblock().moved_at);
  if (moved_at == DeviceTime()) return;
  excuse_hosts(memory, moved_at, now);
  put(memory.superblock().moved_at, {});
}

// A host that is still heard may be beating at the old address, which can end at any time.
void review_dialled_address(const Memory& memory, DeviceTime now) {
  const uint64_t dialled =
      get(memory.at<uint64_t>(memory.layout().header.start + DeviceFile::kDialledOffset));
  if (dialled != 0 && std::atomic_ref(memory.superblock().dialled_as).exchange(dialled) != dialled)
    excuse_hosts(memory, DeviceTime::max(), now);
}

}  // namespace tenure::device
