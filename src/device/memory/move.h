// Spares hosts the fence for silence when their device has a new address, which they may not have heard of
// yet.
#pragma once

#include "device/memory/memory.h"

namespace tenure::device {

// Call at each start.
void note_address(const Memory& memory, ServerName server, DeviceTime now);

// Call before a manager is admitted. Only from then on could a host be fenced, so its grace begins then.
void excuse_hosts_left_behind(const Memory& memory, DeviceTime now);

// For a server whose address changes while it runs, which only a manager's word shows.
class DialledAddress {
 public:
  DialledAddress(const Memory& memory, ServerName at_start) : memory_(memory), last_(raw(at_start)) {}

  // Call after each store of a manager. Safe from any thread.
  void review(DeviceTime now);

 private:
  const Memory& memory_;
  std::atomic<uint64_t> last_;
};

}  // namespace tenure::device
