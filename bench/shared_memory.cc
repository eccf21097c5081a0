#include "bench/shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

namespace tenure::bench {

SharedMemory::SharedMemory(size_t size, const std::string& path) {
  if (path.empty()) {
    file_ = Fd(checked(memfd_create("tenure-bench", MFD_CLOEXEC), "cannot make shared memory"));
    checked(ftruncate(file_.get(), static_cast<off_t>(size)), "cannot size shared memory");
  } else {
    file_ = open_file(path, O_RDWR);
  }
  mapping_ = Mapping(file_, size);
}

std::string SharedMemory::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), file_.get()); }

void SharedMemory::populate(std::span<const std::byte> bytes) {
  const size_t before = reinterpret_cast<uintptr_t>(bytes.data()) % getpagesize();
  // Shared pages that were read are writable too, and reading maps many with one fault.
  checked(madvise(const_cast<std::byte*>(bytes.data() - before), before + bytes.size(), MADV_POPULATE_READ),
          "cannot populate shared memory");
}

}  // namespace tenure::bench
