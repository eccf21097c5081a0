// How fast tmpfs gives out, fills and takes back 2 MiB frames, by each way of asking.
// c++ -O2 -std=c++20 -pthread fresh_memory.cc && ./a.out
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

int main() {
  constexpr size_t kFrame = 2 << 20;
  constexpr size_t kFrames = 1024;
  constexpr int kCollapse = 25;
  for (const int threads : {1, 4}) {
    for (const char* way : {"fallocate", "populate", "collapse"}) {
      const int file = open("/dev/shm", O_TMPFILE | O_RDWR, 0600);
      if (ftruncate(file, kFrames * kFrame) != 0) return 1;
      auto* base = static_cast<char*>(mmap(reinterpret_cast<void*>(1UL << 40), kFrames * kFrame,
                                           PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0));
      const std::vector<char> source(kFrame, 1);
      const auto timed = [&](const char* what, auto step) {
        const auto began = std::chrono::steady_clock::now();
        {
          std::vector<std::jthread> all;
          for (int first = 0; first < threads; ++first) {
            all.emplace_back([&, first] {
              for (size_t i = first; i < kFrames; i += threads) step(i * kFrame);
            });
          }
        }
        const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
        printf("  %s %.0f/s", what, kFrames / took.count());
      };
      printf("%d threads, %-9s", threads, way);
      timed("get", [&](size_t at) {
        if (way[0] == 'f') fallocate(file, 0, at, kFrame);
        if (way[0] == 'c') {
          madvise(base + at, 4096, MADV_POPULATE_WRITE);
          if (madvise(base + at, kFrame, kCollapse) != 0) perror("collapse");
        }
        madvise(base + at, kFrame, MADV_POPULATE_WRITE);
      });
      timed("copy", [&](size_t at) { memcpy(base + at, source.data(), kFrame); });
      timed("punch",
            [&](size_t at) { fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, kFrame); });
      puts("");
      munmap(base, kFrames * kFrame);
      close(file);
    }
  }
}
