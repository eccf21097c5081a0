// Ownership of what the kernel hands out, and its errors as exceptions.
#pragma once

#include <csignal>
#include <cstddef>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "core/base/units.h"

namespace tenure {

// Throws std::system_error for errno: "`what`: No such file or directory".
[[noreturn]] void throw_errno(std::string_view what);

// Passes a system call's result through, or throws if it is negative.
template <typename T>
T checked(T result, std::string_view what) {
  if (result < 0) throw_errno(what);
  return result;
}

class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// open(2) with O_CLOEXEC.
Fd open_file(const std::filesystem::path& path, int flags, mode_t mode = 0600);

// A path to the file that this process has open under that number, even if the file has lost its name.
std::filesystem::path path_of(int fd);

struct PipeEnds {
  Fd reading;
  Fd writing;
};
PipeEnds make_pipe();  // closed on exec
Fd make_eventfd();     // likewise, and non-blocking

// Asks `done` at once, and then after each `pause`. False if `patience` runs out first.
bool poll_until(Duration patience, Duration pause, const std::function<bool()>& done);

// flock(2) with LOCK_EX or LOCK_SH; false if another still holds it after `patience`. A process that was
// killed keeps its lock until the kernel has taken its mappings down.
bool lock_within(Duration patience, const Fd& file, int kind, const std::filesystem::path& path);

class Mapping {
 public:
  Mapping() = default;
  Mapping(const Fd& file, size_t size, size_t offset = 0);  // shared, readable and writable
  explicit Mapping(size_t size);                            // private zeros, which cost nothing until touched
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  // Takes the page faults now, all at once.
  void populate() const;

  std::span<std::byte> bytes() const { return bytes_; }
  template <typename T>
  T* as(size_t offset = 0) const {
    return reinterpret_cast<T*>(bytes_.data() + offset);
  }

 private:
  std::span<std::byte> bytes_;
};

std::string read_file(const std::filesystem::path& path);

// Carries on after a short write. `path` is for the error.
void write_all(const Fd& file, std::string_view contents, const std::filesystem::path& path);

// For a file that is not there yet. By default it is its writer's.
struct NewFile {
  mode_t mode = 0600;
  uid_t owner = -1;
  gid_t group = -1;
};

// After a crash or a power loss the file holds either its old contents or these. A symbolic link stays, and
// what it names is replaced. The file keeps its owner and group, as far as this process may give them, and
// its permissions, though other users get none that a new file would deny them.
void replace_file(const std::filesystem::path& path, std::string_view contents, NewFile if_new = {});

// Gives the file away as far as this process may.
void give_away(const Fd& file, uid_t owner, gid_t group);

// The kernel's name for this boot: 36 characters and a newline.
const std::string& boot_id();

// Blocks these signals for good, in this thread and those that it starts, so that it can wait for them.
class BlockedSignals {
 public:
  BlockedSignals(std::initializer_list<int> numbers);

  // The one that came, or had come, if any.
  std::optional<int> wait(Duration limit) const;

 private:
  sigset_t set_{};
};

// While this lives the thread takes no signal but `spared`, and nor does any thread that it starts, for good.
class SignalsHeldOff {
 public:
  explicit SignalsHeldOff(int spared = SIGKILL);
  SignalsHeldOff(const SignalsHeldOff&) = delete;
  ~SignalsHeldOff() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

// For each round of a loop that spins.
inline void relax_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// Raises this process's limit on open files as far as it may.
void allow_many_files();

}  // namespace tenure
