#include "device/server/window.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <thread>

#include "core/net/leash.h"

namespace tenure::server {
namespace {

// One call for a whole mapping would hold up every lane that maps or unmaps a ring meanwhile.
constexpr size_t kStepBytes = 2 << 20;

// Of the whole process. Each window costs a thread and descriptors, and its page tables a 512th of its size.
std::atomic<size_t> open_windows = 0;
std::atomic<uint64_t> mapped_bytes = 0;

size_t page_bytes() { return sysconf(_SC_PAGESIZE); }

// Only files in memory have seals. Asking that first keeps any other file system from being called.
bool is_on_tmpfs(const Fd& file) {
  struct statfs system {};
  return fcntl(file.get(), F_GET_SEALS) >= 0 && fstatfs(file.get(), &system) == 0 &&
         system.f_type == TMPFS_MAGIC;
}

// To map or unmap a file while a hole is being punched in it would hold a lock of the whole process
// meanwhile. This waits for the file's own lock instead, and moves nothing.
void await_quiet(const Fd& file) { lseek(file.get(), INT64_MAX, SEEK_DATA); }

// The worker stops a copy by running on its core.
bool runs_within(cpu_set_t reach) {
  cpu_set_t own;
  if (sched_getaffinity(0, sizeof own, &own) != 0) return false;
  CPU_AND(&reach, &reach, &own);
  return CPU_EQUAL(&reach, &own);
}

}  // namespace

bool Window::may_open_another() {
  static const size_t kMost = std::min<size_t>(sysconf(_SC_OPEN_MAX) / 64, 1024);
  return open_windows < kMost;
}

std::shared_ptr<const Window> Window::open(Fd file, std::shared_ptr<net::Board> board, size_t number) {
  const std::shared_ptr<Window> window(new Window(std::move(file)));
  const auto let_go = [window](const Window* /*window*/) {
    window->is_wanted_ = false;
    window->is_wanted_.notify_one();
  };
  std::shared_ptr<const Window> handle(window.get(), let_go);
  ++open_windows;
  try {
    std::thread(&Window::live, window, board, number).detach();
    return handle;
  } catch (const std::system_error&) {
    --open_windows;
    return nullptr;
  }
}

bool Window::is_whole() const {
  struct stat status {};
  return fstat(file_.get(), &status) == 0 && static_cast<uint64_t>(status.st_size) >= end_ &&
         status.st_blocks * 512 >= status.st_size;
}

void Window::live(std::shared_ptr<net::Board> board, size_t number) {
  pthread_setname_np(pthread_self(), "window");
  net::Board::Window& offer = board->windows[number];
  is_mapped_ = net::can_copy_on_leash() && runs_within(board->reach) && map(offer.offset, offer.size);
  offer.answer = is_mapped_ ? net::Board::Answer::kMapped : net::Board::Answer::kRefused;
  board.reset();
  if (is_mapped_) {
    advise_in_steps(MADV_POPULATE_READ, [this] { return is_wanted_ && is_whole(); });
    is_wanted_.wait(true);
    advise_in_steps(MADV_DONTNEED, [] { return true; });
    await_quiet(file_);
    mapped_bytes -= bytes_.size();
  }
  mapping_ = {};
  file_ = {};
  --open_windows;
}

bool Window::map(uint64_t offset, uint64_t size) {
  const uint64_t most = sysconf(_SC_PHYS_PAGES) * page_bytes();
  end_ = offset + size;
  if (size == 0 || size > most || end_ < offset || !is_on_tmpfs(file_)) return false;
  await_quiet(file_);
  if (!is_whole()) return false;
  const size_t before = offset % page_bytes();
  const uint64_t total = mapped_bytes += size;
  try {
    if (total <= most) mapping_ = Mapping(file_, before + size, offset - before);
  } catch (const std::system_error&) {  // such as a file that was opened only to read
  }
  if (mapping_.bytes().empty()) {
    mapped_bytes -= size;
    return false;
  }
  madvise(mapping_.bytes().data(), mapping_.bytes().size(), MADV_DONTDUMP);
  bytes_ = mapping_.bytes().subspan(before);
  return true;
}

void Window::advise_in_steps(int advice, const std::function<bool()>& goes_on) const {
  const std::span all = mapping_.bytes();
  for (size_t at = 0; at < all.size() && goes_on(); at += kStepBytes) {
    madvise(&all[at], std::min(kStepBytes, all.size() - at), advice);
    std::this_thread::yield();
  }
}

}  // namespace tenure::server
