// Memory for the small objects that every call makes and ends. A thread's last freed block is the next that
// it hands out, so it is still in cache, and no neighbour is touched to merge it as malloc would.
#pragma once

#include <pthread.h>

#include <array>
#include <cstddef>
#include <memory>
#include <new>
#include <utility>

namespace tenure {

class Recycler {
 public:
  static void* take(size_t bytes) {
    if (bytes > kLargest) return ::operator new(bytes);
    Pile& pile = piles().of(bytes);
    if (pile.top == nullptr) return ::operator new((bytes + kStep - 1) / kStep * kStep);
    --pile.count;
    return std::exchange(pile.top, pile.top->next);
  }

  static void give(void* memory, size_t bytes) {
    if (bytes > kLargest || piles().of(bytes).count >= kMostKept) return ::operator delete(memory);
    Pile& pile = piles().of(bytes);
    if (pile.count++ == 0 && !piles().will_be_swept) sweep_at_thread_exit();
    pile.top = new (memory) Spare{pile.top};
  }

 private:
  static constexpr size_t kStep = 16;
  static constexpr size_t kLargest = 1024;
#ifdef __SANITIZE_ADDRESS__
  static constexpr unsigned kMostKept = 0;  // so that a use after free is still caught
#else
  static constexpr unsigned kMostKept = 256;
#endif

  struct Spare {
    Spare* next;
  };
  struct Pile {
    Spare* top = nullptr;
    unsigned count = 0;
  };
  struct Piles {
    Pile& of(size_t bytes) { return by_size[(bytes + kStep - 1) / kStep]; }
    std::array<Pile, kLargest / kStep + 1> by_size;
    bool will_be_swept = false;
  };
  static Piles& piles() {
    static constinit thread_local Piles piles;
    return piles;
  }

  // Empties a thread's piles as it ends, and leaves them looking full for its remaining destructors.
  // A thread_local's destructor would do, but the C library aborts if it has no memory to register one.
  [[gnu::noinline]] static void sweep_at_thread_exit() {
    static pthread_key_t key;
    static const int error = pthread_key_create(&key, [](void* own) {
      for (Pile& pile : static_cast<Piles*>(own)->by_size) {
        while (pile.top != nullptr) ::operator delete(std::exchange(pile.top, pile.top->next));
        pile.count = kMostKept;
      }
    });
    piles().will_be_swept = error == 0 && pthread_setspecific(key, &piles()) == 0;
  }
};

// A base for classes, and for coroutines' promises.
struct Recycled {
  static void* operator new(size_t bytes) { return Recycler::take(bytes); }
  static void operator delete(void* memory, size_t bytes) { Recycler::give(memory, bytes); }
};

// An allocator for containers.
template <typename T>
struct Recycling {
  using value_type = T;  // NOLINT(readability-identifier-naming)
  Recycling() = default;
  template <typename Other>
  Recycling(const Recycling<Other>&) {}  // NOLINT(google-explicit-constructor)

  static constexpr size_t kItemBytes = sizeof(T);  // NOLINT(bugprone-sizeof-expression): T may be a pointer
  T* allocate(size_t count) { return static_cast<T*>(Recycler::take(count * kItemBytes)); }
  void deallocate(T* memory, size_t count) { Recycler::give(memory, count * kItemBytes); }
  bool operator==(const Recycling&) const = default;
};

template <typename T, typename... Arguments>
std::shared_ptr<T> make_recycled(Arguments&&... arguments) {
  return std::allocate_shared<T>(Recycling<T>(), std::forward<Arguments>(arguments)...);
}

}  // namespace tenure
