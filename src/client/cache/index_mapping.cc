#include "client/cache/index_mapping.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tenure::cache {

// The handler may walk this list at any moment, so its places are reused and never freed.
struct ListedIndex {
  std::atomic<IndexFile*> file;
  std::atomic<size_t> size;  // 0 unless the place is in use
  ListedIndex* next;
};

namespace {

constexpr size_t kWindowBytes = 64 << 10;
static_assert(offsetof(IndexFile, buckets) <= kWindowBytes);

constexpr size_t bytes_to_map(bool is_narrow) { return is_narrow ? 4 * kWindowBytes : sizeof(IndexFile); }

std::atomic<ListedIndex*> listed_indexes = nullptr;
struct sigaction earlier_action;

void on_bus_error(int number, siginfo_t* info, void* context) {
  for (ListedIndex* each = listed_indexes; each != nullptr && info->si_code > 0; each = each->next) {
    IndexFile* const file = each->file;
    const size_t size = each->size;
    if (file == nullptr || info->si_addr < file || info->si_addr >= reinterpret_cast<char*>(file) + size)
      continue;
    constexpr int kFlags = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    // Not by mmap(), which a sanitizer or a profiler may wrap in a lock that this thread holds.
    if (syscall(SYS_mmap, file, size, PROT_READ | PROT_WRITE, kFlags, -1, off_t{0}) != -1) return;
  }
  if ((earlier_action.sa_flags & SA_SIGINFO) != 0) return earlier_action.sa_sigaction(number, info, context);
  sigaction(number, &earlier_action, nullptr);
  std::ignore = raise(number);
}

ListedIndex& list(IndexFile* file) {
  [[maybe_unused]] static const int kHandling = [] {
    struct sigaction action {};
    action.sa_sigaction = on_bus_error;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    return sigaction(SIGBUS, &action, &earlier_action);
  }();
  for (ListedIndex* each = listed_indexes; each != nullptr; each = each->next) {
    if (IndexFile* none = nullptr; each->file.compare_exchange_strong(none, file)) return *each;
  }
  auto* const added = new ListedIndex{file, 0, listed_indexes};
  while (!listed_indexes.compare_exchange_weak(added->next, added)) continue;
  return *added;
}

IndexFile* map(const Fd& file, size_t size) {
  // Without access at first, or in a process that locks its memory this would fill every hole.
  void* const start = mmap(nullptr, size, PROT_NONE, MAP_SHARED | MAP_NORESERVE, file.get(), 0);
  if (start == MAP_FAILED) throw_errno("cannot map the index");
  munlock(start, size);
  madvise(start, size, MADV_DONTDUMP);  // and so would a core dump
  if (mprotect(start, size, PROT_READ | PROT_WRITE) == 0) return static_cast<IndexFile*>(start);
  munmap(start, size);
  throw_errno("cannot map the index");
}

}  // namespace

IndexMapping::IndexMapping(const Fd& file, bool is_narrow) : IndexMapping(file, bytes_to_map(is_narrow)) {
  is_narrow_ = is_narrow;
}

IndexMapping::IndexMapping(const Fd& file, size_t bytes) : file_(map(file, bytes)), listed_(list(file_)) {
  listed_.size = bytes;
}

void* IndexMapping::move_window_to(void* part) const {
  char* const start = reinterpret_cast<char*>(file_);
  const size_t offset = static_cast<char*>(part) - start;
  const size_t number = offset < offsetof(IndexFile, entries) ? 0
                        : offset < offsetof(IndexFile, links) ? 1
                                                              : 2;
  char* const window = start + (1 + number) * kWindowBytes;
  // Unlike mmap(), it needs no descriptor. It fails once the mapping has turned into zeros, which then do.
  if (const size_t first = offset - offset % kWindowBytes;
      std::exchange(shown_[number], first) != first &&
      remap_file_pages(window, kWindowBytes, 0, first / getpagesize(), MAP_NONBLOCK) != 0 &&
      file_->header.preamble.magic == kMagic) {
    throw_errno("cannot map the index");
  }
  return window + offset % kWindowBytes;
}

IndexMapping::~IndexMapping() {
  const size_t size = listed_.size.exchange(0);
  listed_.file = nullptr;
  munmap(file_, size);
}

}  // namespace tenure::cache
