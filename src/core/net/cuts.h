// Switches that make a device leave some parties' traffic unserved, as a cut cable would. For fault tests:
// a device looks at them only when started with --cuts FILE.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <atomic>

#include "core/base/system.h"
#include "core/protocol/identity.h"

namespace tenure::net {

class Cuts {
 public:
  using Switch = std::atomic<bool>;

  // Makes the file if there is none. All the devices of a cluster may share one.
  explicit Cuts(const std::filesystem::path& path) {
    const Fd file = open_file(path, O_RDWR | O_CREAT);
    checked(ftruncate(file.get(), sizeof(Board)), "cannot size the cuts file");
    mapping_ = Mapping(file, sizeof(Board));
  }

  Switch& device(DeviceIndex index) const { return board().devices.at(raw(index)); }
  Switch& manager(unsigned index) const { return board().managers.at(index); }
  Switch& host(Head head) const { return board().hosts.at(raw(head)); }
  Switch& agent(Head head) const { return board().agents.at(raw(head)); }
  Switch& worker(Head head, Slot slot) const { return board().workers.at(raw(head)).at(raw(slot)); }

  bool holds(const Identity& who) const {
    if (device(who.device_index)) return true;
    if (who.role == Role::kManager) return who.head != kOperator && manager(raw(who.head));
    return host(who.head) || (who.role == Role::kAgent ? agent(who.head) : worker(who.head, who.slot));
  }

 private:
  struct Board {
    std::array<Switch, kMaxDevices> devices;
    std::array<Switch, kMaxManagers> managers;
    std::array<Switch, kMaxHeads> hosts;
    std::array<Switch, kMaxHeads> agents;
    std::array<std::array<Switch, kMaxSlots>, kMaxHeads> workers;
  };
  Board& board() const { return *mapping_.as<Board>(); }

  Mapping mapping_;
};

}  // namespace tenure::net
