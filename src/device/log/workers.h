// What a device's log says of workers: their names, and what each lost when its host was fenced.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "device/log/record.h"

namespace tenure::log {

class WorkerDirectory {
 public:
  struct Loss {
    DeviceTime stamp;
    Owner worker;
    uint32_t epoch = 0;
    BlockCount blocks = 0;
  };

  // Takes the log's events in order, and ignores those that say nothing of workers.
  void add(const Record& event);
  // New memory counts incarnations and epochs from the start, so no name holds across it.
  void forget_names(DeviceTime at) { new_memories_.insert(at); }

  // The worker that was in that slot at that time, or in that epoch of it. Null if the log does not say.
  const std::string* name_of(Owner worker, DeviceTime at, std::optional<uint32_t> epoch = {}) const;

  // REQUIRES: `fence` is the record of a host's fence.
  std::span<const Loss> losses_in(const Record& fence) const;

 private:
  struct Name {
    DeviceTime from;
    uint32_t epoch = 0;
    std::string text;
  };

  std::set<DeviceTime> new_memories_;
  std::map<uint32_t, std::vector<Name>> names_;     // by the bits of an Owner, oldest first
  std::map<Head, std::vector<Loss>> pending_;       // until the record of the fence
  std::map<DeviceTime, std::vector<Loss>> losses_;  // by the fence's stamp
};

}  // namespace tenure::log
