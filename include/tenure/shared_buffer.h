// Memory that a device on this machine copies to and from directly. See docs/reference/api.md.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace tenure {

// Any part of it may be the buffer of any call in this process. It ends with its last copy, and must outlive
// those calls. Over TCP, or if a device does not map it, it is ordinary memory.
class SharedBuffer {
 public:
  SharedBuffer() = default;

  // New zeros. A forked child cannot read into them. Throws std::system_error if the system has none.
  static SharedBuffer make(size_t size);
  // The caller's own memory, which must stay mapped while the result lives. The descriptor may be closed.
  // The whole file is given its pages now. Throws std::invalid_argument unless `bytes` are a shared and
  // writable mapping of that file, and that is on tmpfs.
  static SharedBuffer of_file(int fd, std::span<std::byte> bytes);

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  std::byte* begin() const { return data(); }
  std::byte* end() const { return data() + size(); }

 private:
  std::span<std::byte> bytes_;
  std::shared_ptr<const void> keeper_;
};

}  // namespace tenure
