// Keeps a rotation's last restart from shutting out a host that has come back with its old key.
//
// While a server admits two roots, the memory has the old one, and which agents may still use it. The next
// server goes on admitting it if one of those is live, and so has to be restarted once more.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

// For each start: see Device::keep_old_root.
std::optional<Key> keep_old_root(const Memory& memory, const std::optional<Key>& old_root, uint64_t new_root);

void note_agents_root(const Memory& memory, Head head, bool is_new);

}  // namespace tenure::device
