#include "client/worker/front/headroom.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

namespace tenure::worker {
namespace {

// About twice what the worker's queues and buffers were seen to take.
constexpr size_t kLeast = 2 << 20;
constexpr size_t kPerCall = 1 << 10;
constexpr size_t kPerSentCall = 32 << 10;  // a link copies small stores
constexpr size_t kMostSentCalls = 512;
constexpr size_t kPerBlock = 64;
constexpr size_t kPerSentBlock = 128;
constexpr size_t kMostSentBlocks = 1 << 17;

// It is kept twice over, and hardly touched. What is unmapped serves any thread and any size, unless the
// limit has been lowered below what the process has. Then only pieces of the heap do.
class Headroom {
 public:
  bool keep(size_t bytes) { return kept_.load(std::memory_order_relaxed) >= bytes || grow(bytes); }

  // A little at a time, since the program's other threads may take it first.
  bool spend() {
    const std::lock_guard lock(mutex);
    if (pieces_ == 0 && mapped_ == 0) return false;
    if (pieces_ > 0) {
      // The oldest, since the allocator would give the top of its heap back to the kernel.
      std::free(ring_[oldest_++ % ring_.size()]);
      --pieces_;
    }
    if (mapped_ > 0) munmap(mapping_ + (mapped_ -= kPiece), kPiece);
    count();
    return true;
  }

  std::mutex mutex;

 private:
  static constexpr size_t kPiece = 64 << 10;  // too small for an allocator to map by itself
  static constexpr size_t kMostPieces = 256;

  bool grow(size_t bytes) {
    const std::lock_guard lock(mutex);
    const size_t needed = bytes / kPiece + 1;
    for (const size_t pieces : {needed, needed + std::min(needed, kMostPieces)}) {
      map(pieces * kPiece);
      for (; pieces_ < std::min(pieces, kMostPieces); ++pieces_) {
        void*& piece = ring_[(oldest_ + pieces_) % ring_.size()];
        piece = std::malloc(kPiece);
        if (piece == nullptr) break;
      }
    }
    return count() >= bytes;
  }

  void map(size_t bytes) {
    if (bytes <= mapped_) return;
    void* const start = mapped_ > 0 ? mremap(mapping_, mapped_, bytes, MREMAP_MAYMOVE)
                                    : mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start == MAP_FAILED) return;
    mapping_ = static_cast<std::byte*>(start);
    mapped_ = bytes;
  }

  size_t count() {
    return kept_ = pieces_ >= kMostPieces / 2 ? mapped_ : std::min(mapped_, pieces_ * kPiece);
  }

  std::atomic<size_t> kept_ = 0;
  std::byte* mapping_ = nullptr;
  size_t mapped_ = 0;
  std::array<void*, kMostPieces> ring_{};
  size_t oldest_ = 0;
  size_t pieces_ = 0;
};

constinit Headroom headroom;
constinit std::atomic<std::new_handler> programs_handler = nullptr;

struct ThreadState {
  OnShortage::Rule rule = OnShortage::kThrow;
  bool prepared = false;
};
constinit thread_local ThreadState this_thread;

void on_shortage() {
  if (this_thread.rule == OnShortage::kRetry) return await_memory();
  if (this_thread.rule == OnShortage::kSpend && headroom.spend()) return;
  if (const std::new_handler handler = programs_handler) return handler();
  throw std::bad_alloc();
}

void prepare_process() {
  programs_handler = std::set_new_handler(on_shortage);
  const auto unlock = [] { headroom.mutex.unlock(); };
  pthread_atfork([] { headroom.mutex.lock(); }, unlock, unlock);
}

// The dynamic linker allocates for a thread's first exception, and aborts if it cannot.
void prepare_thread() {
  [[maybe_unused]] static const bool once = (prepare_process(), true);
  [[maybe_unused]] const volatile int exceptions = std::uncaught_exceptions();
  this_thread.prepared = true;
}

OnShortage::Rule& rule_of_this_thread() {
  ThreadState& state = this_thread;
  if (!state.prepared) prepare_thread();
  return state.rule;
}

}  // namespace

bool keep_headroom_for_calls(size_t calls) {
  return headroom.keep(kLeast + calls * kPerCall + std::min(calls, kMostSentCalls) * kPerSentCall);
}

bool keep_headroom_for_blocks(BlockCount blocks) {
  return headroom.keep(kLeast + blocks * kPerBlock + std::min(blocks, kMostSentBlocks) * kPerSentBlock);
}

void need_some_headroom() {
  if (!headroom.keep(kLeast / 4)) throw std::bad_alloc();
}

void await_memory() {
  if (!headroom.spend()) std::this_thread::sleep_for(1ms);
}

OnShortage::OnShortage(Rule rule) : current_(rule_of_this_thread()), outer_(std::exchange(current_, rule)) {}

}  // namespace tenure::worker
