#include "device/memory/rotation.h"

#include "device/memory/sync.h"

namespace tenure::device {
namespace {

bool has_live_user(const Memory& memory, const Rotation& rotation) {
  for (Head head{}; raw(head) < memory.header().heads_seen; head = head + 1) {
    if (rotation.has_switched[raw(head)] == 0 && get(memory.head(head).tenancy).is_live()) return true;
  }
  return false;
}

}  // namespace

std::optional<Key> keep_old_root(const Memory& memory, const std::optional<Key>& old_root,
                                 uint64_t new_root) {
  Rotation& rotation = memory.superblock().rotation;
  if (rotation.new_root == new_root && (old_root || has_live_user(memory, rotation))) {
    return old_root.value_or(rotation.old_root);
  }
  put(rotation.new_root, 0, std::memory_order_seq_cst);
  rotation = {.old_root = old_root.value_or(Key())};
  if (old_root) put(rotation.new_root, new_root, std::memory_order_seq_cst);
  return old_root;
}

void note_agents_root(const Memory& memory, Head head, bool is_new) {
  memory.superblock().rotation.has_switched[raw(head)] = static_cast<uint8_t>(is_new);
}

}  // namespace tenure::device
