#include "core/base/system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <thread>

namespace tenure {
namespace {

std::span<std::byte> map(size_t size, int flags, int fd, size_t offset) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, fd, static_cast<off_t>(offset));
  if (start == MAP_FAILED) throw_errno("cannot map memory");
  return {static_cast<std::byte*>(start), size};
}

}  // namespace

void throw_errno(std::string_view what) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), std::string(what));
}

Fd::~Fd() {
  if (fd_ >= 0) close(fd_);
}

Fd open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const std::string what = "cannot open " + path.string();
  return Fd(checked(open(path.c_str(), flags | O_CLOEXEC, mode), what));
}

std::filesystem::path path_of(int fd) { return fmt::format("/proc/self/fd/{}", fd); }

PipeEnds make_pipe() {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

Fd make_eventfd() { return Fd(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")); }

bool poll_until(Duration patience, Duration pause, const std::function<bool()>& done) {
  for (const Instant deadline = Instant::clock::now() + patience; !done();
       std::this_thread::sleep_for(pause)) {
    if (Instant::clock::now() >= deadline) return false;
  }
  return true;
}

bool lock_within(Duration patience, const Fd& file, int kind, const std::filesystem::path& path) {
  constexpr Duration kPause = 2ms;
  for (; flock(file.get(), kind | LOCK_NB) != 0; patience -= kPause) {
    if (errno != EWOULDBLOCK) throw_errno("cannot lock " + path.string());
    if (patience <= 0s) return false;
    std::this_thread::sleep_for(kPause);
  }
  return true;
}

Mapping::Mapping(const Fd& file, size_t size, size_t offset)
    : bytes_(map(size, MAP_SHARED | MAP_NORESERVE, file.get(), offset)) {}
Mapping::Mapping(size_t size) : bytes_(map(size, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void Mapping::populate() const { madvise(bytes_.data(), bytes_.size(), MADV_POPULATE_WRITE); }

std::string read_file(const std::filesystem::path& path) {
  const Fd file = open_file(path, O_RDONLY);
  const std::string what = "cannot read " + path.string();
  std::string contents;
  std::array<char, 65536> chunk;
  while (const ssize_t got = checked(read(file.get(), chunk.data(), chunk.size()), what)) {
    contents.append(chunk.data(), got);
  }
  return contents;
}

void write_all(const Fd& file, std::string_view contents, const std::filesystem::path& path) {
  const std::string what = "cannot write " + path.string();
  while (!contents.empty()) {
    contents.remove_prefix(checked(write(file.get(), contents.data(), contents.size()), what));
  }
}

const std::string& boot_id() {
  static const std::string kId = read_file("/proc/sys/kernel/random/boot_id");
  return kId;
}

BlockedSignals::BlockedSignals(std::initializer_list<int> numbers) {
  sigemptyset(&set_);
  for (const int number : numbers) sigaddset(&set_, number);
  pthread_sigmask(SIG_BLOCK, &set_, nullptr);
}

std::optional<int> BlockedSignals::wait(Duration limit) const {
  const timespec patience{limit / 1s, (limit % 1s).count()};
  const int number = sigtimedwait(&set_, nullptr, &patience);
  return number > 0 ? std::optional(number) : std::nullopt;
}

SignalsHeldOff::SignalsHeldOff(int spared) {
  sigset_t all;
  sigfillset(&all);
  sigdelset(&all, spared);
  pthread_sigmask(SIG_SETMASK, &all, &before_);
}

void allow_many_files() {
  rlimit files{};
  checked(getrlimit(RLIMIT_NOFILE, &files), "cannot read the limit on open files");
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);  // if this is refused, the old limit still serves a small pool
}

}  // namespace tenure
