// Zeroed memory that a run's processes share. It has no name, so nothing is left behind however they end.
#pragma once

#include <sys/mman.h>

#include "core/base/system.h"

namespace tenure::bench {

class SharedMemory {
 public:
  // With no `path`, makes it. Otherwise maps the memory whose path() that is.
  SharedMemory(size_t size, const std::string& path);

  std::string path() const;  // valid while this process lives
  template <typename T>
  std::span<T> array(size_t offset, size_t count) const {
    return {mapping_.as<T>(offset), count};
  }

  // Takes the page faults now, rather than in the middle of a measurement.
  static void populate(std::span<const std::byte> bytes);

 private:
  Fd file_;
  Mapping mapping_;
};

}  // namespace tenure::bench
