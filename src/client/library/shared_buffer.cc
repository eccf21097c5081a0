#include "tenure/shared_buffer.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <sstream>

#include "client/library/cancellation.h"
#include "core/base/regions.h"

namespace tenure {
namespace {

constexpr std::string_view kWhat = "cannot share that memory";

// Otherwise the device would have to pay for them, and so refuses.
void give_pages(const Fd& file, off_t size) {
  const SignalsHeldOff held_off;  // older kernels undo all of it at each one
  while (fallocate(file.get(), 0, 0, size) != 0) {
    if (errno != EINTR) throw_errno(kWhat);
  }
}

// Where those bytes lie in the file, if they are a shared and writable mapping of it.
std::optional<uint64_t> offset_in(const struct stat& file, ByteView bytes) {
  const auto first = reinterpret_cast<uintptr_t>(bytes.data());
  uintptr_t next = first;
  std::optional<uint64_t> found;
  std::istringstream maps(read_file("/proc/self/maps"));
  for (std::string line; next < first + bytes.size() && std::getline(maps, line);) {
    uintptr_t start = 0;
    uintptr_t end = 0;
    std::string access;
    uint64_t offset = 0;
    unsigned major = 0;
    unsigned minor = 0;
    ino_t inode = 0;
    char mark = 0;
    std::istringstream(line) >> std::hex >> start >> mark >> end >> access >> offset >> major >> mark >>
        minor >> std::dec >> inode;
    if (end <= next) continue;
    const uint64_t implied = offset + first - start;
    if (start > next || !access.starts_with("rw") || !access.ends_with('s') || inode != file.st_ino ||
        makedev(major, minor) != file.st_dev || found.value_or(implied) != implied) {
      return std::nullopt;
    }
    found = implied;
    next = end;
  }
  return next >= first + bytes.size() ? found : std::nullopt;
}

}  // namespace

SharedBuffer SharedBuffer::make(size_t size) {
  if (size == 0 || size / sysconf(_SC_PAGESIZE) > static_cast<size_t>(sysconf(_SC_PHYS_PAGES)))
    throw std::invalid_argument("a buffer must have at least one byte, and fit in this machine's memory");
  const library::CancellationHeldOff held_off;
  Fd file(checked(memfd_create("tenure-buffer", MFD_CLOEXEC), kWhat));
  give_pages(file, static_cast<off_t>(size));
  // The region ends before its addresses can be used again.
  struct Parts {
    Mapping mapping;
    std::shared_ptr<const void> region;
  };
  const auto parts = std::make_shared<Parts>(Parts{Mapping(file, size), nullptr});
  parts->mapping.populate();
  parts->region = add_region(std::move(file), 0, parts->mapping.bytes(), /*is_private=*/true);
  SharedBuffer buffer;
  buffer.bytes_ = parts->mapping.bytes();
  buffer.keeper_ = parts;
  return buffer;
}

SharedBuffer SharedBuffer::of_file(int fd, std::span<std::byte> bytes) {
  const library::CancellationHeldOff held_off;
  struct stat status {};
  struct statfs system {};
  if (fstat(fd, &status) != 0 || fstatfs(fd, &system) != 0 || system.f_type != TMPFS_MAGIC ||
      !S_ISREG(status.st_mode) || (fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDWR) {
    throw std::invalid_argument(
        "the descriptor must be of a file on tmpfs, such as a memfd or one in /dev/shm, and open to read and "
        "write");
  }
  const std::optional<uint64_t> offset = offset_in(status, bytes);
  if (!offset || *offset + bytes.size() > static_cast<uint64_t>(status.st_size))
    throw std::invalid_argument("the buffer must lie in a shared and writable mapping of that file");
  Fd file(checked(fcntl(fd, F_DUPFD_CLOEXEC, 0), kWhat));
  give_pages(file, status.st_size);
  SharedBuffer buffer;
  buffer.bytes_ = bytes;
  buffer.keeper_ = add_region(std::move(file), *offset, bytes);
  return buffer;
}

}  // namespace tenure
