// What a device's clients may take of it, each and together.
#pragma once

#include <compare>

#include "core/protocol/identity.h"

namespace tenure::server {

// Who a limit applies to: one host's workers, its agent, or one manager. The agent stands apart so that its
// workers cannot keep it from beating, or from fencing and sweeping them.
struct Account {
  static Account of(const Identity& who) { return {who.role, who.head}; }
  auto operator<=>(const Account&) const = default;

  Role role;
  Head head;
};

struct Limits {
  size_t connections_each = 512;
  size_t connections = 256 << 10;  // enough for 1,024 hosts of 32 workers; fewer if descriptors are short
  size_t buffer_bytes_each = 64 << 20;
  size_t buffer_bytes = 512 << 20;
  Duration review_interval = 500ms;  // after which quiet connections give their buffers back
  Duration stuck_for = 1s;           // in a large request or reply, while others wait for its memory
};

}  // namespace tenure::server
