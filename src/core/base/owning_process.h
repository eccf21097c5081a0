// Tells the process that made an object from its children, however they were made: fork, _Fork or clone.
#pragma once

#include <atomic>
#include <cstdint>

namespace tenure {

class OwningProcess {
 public:
  OwningProcess();

  // It makes no system call, so a take can ask.
  bool is_this() const { return current_.load(std::memory_order_relaxed) == number_; }

 private:
  std::atomic<uint64_t>& current_;
  uint64_t number_ = 0;
};

}  // namespace tenure
