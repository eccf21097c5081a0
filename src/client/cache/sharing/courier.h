// Makes some of a long get's asks on a thread and lines of its own. One thread cannot decrypt, copy and
// digest the bytes as fast as a device sends them.
#pragma once

#include <future>
#include <thread>

#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

struct PlannedAsk {
  Head holder{};
  size_t device = 0;
  std::vector<Sought*> keys;
};

class Courier {
 public:
  // `callers` are the lines of the call. If no more can be had, or no thread, it asks nothing.
  Courier(Lines& callers, Switchboard& board, std::span<const PlannedAsk> asks);
  Courier(const Courier&) = delete;
  ~Courier();

  // Waits for it. False if it has asked nothing.
  bool finish();

 private:
  struct Running {
    std::future<bool> has_asked;
    std::jthread thread;
  };

  Lines& callers_;
  const OwningProcess process_;
  std::unique_ptr<Running> running_;
};

}  // namespace tenure::cache
