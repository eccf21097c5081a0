// One way to move values, as python/bench/data_speed.py drives it. That script owns the memory, fills its
// first half with values, and checks that they come back in the second. It sends a line for each step:
//
//   prepare SIZE COUNT   answered with the pid of a process that works for this one, or 0
//   write, read          answered with the seconds that they took
//   load FIRST END EACH  the same as read for those values, so many in each call
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <iostream>
#include <span>

namespace tenure::speed {

class Mover {
 public:
  virtual ~Mover() = default;

  virtual void prepare(size_t /*size*/, size_t /*count*/) {}
  virtual uint64_t helper_pid() { return 0; }
  virtual void write(size_t index, std::span<std::byte> value) = 0;
  virtual void read(size_t index, std::span<std::byte> value) = 0;
  virtual void read_many(size_t first, size_t size, std::span<std::byte> values) {
    for (size_t at = 0; at < values.size() / size; ++at) read(first + at, values.subspan(at * size, size));
  }

  // Until its input ends.
  void obey(int memory_file) {
    const size_t length = lseek(memory_file, 0, SEEK_END);
    void* const start =
        mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, memory_file, 0);
    if (start == MAP_FAILED) throw std::runtime_error("cannot map the values");
    const std::span memory(static_cast<std::byte*>(start), length);
    size_t size = 0;
    size_t count = 0;
    for (std::string step; std::cin >> step;) {
      if (step == "prepare") {
        std::cin >> size >> count;
        prepare(size, count);
        std::cout << helper_pid() << std::endl;
        continue;
      }
      size_t first = 0;
      size_t end = count;
      size_t each = 1;
      if (step == "load") std::cin >> first >> end >> each;
      const auto began = std::chrono::steady_clock::now();
      for (size_t index = first; index < end; index += each) {
        const std::span values =
            memory.subspan((step == "write" ? 0 : length / 2) + index * size, each * size);
        if (step == "load") {
          read_many(index, size, values);
        } else {
          step == "write" ? write(index, values) : read(index, values);
        }
      }
      std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count()
                << std::endl;
    }
  }
};

}  // namespace tenure::speed
