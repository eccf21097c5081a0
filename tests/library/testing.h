// For tests on a running cluster: $TENURE_DIR, whose device obeys the switches in $TENURE_CUTS.
#pragma once

#include <thread>

#include "core/net/cuts.h"
#include "tenure/tenure.h"

namespace tenure {

inline constexpr Timeout kPatient = 60s;

inline Worker join(unsigned head = 0, bool background_thread = true) {
  return connect({.directory = std::getenv("TENURE_DIR"),
                  .head = head,
                  .timeout = kPatient,
                  .background_thread = background_thread});
}

// The device leaves that worker's requests unserved for as long as this lives.
class Cut {
 public:
  explicit Cut(const Worker& worker)
      : switch_(cuts_.worker(static_cast<Head>(worker.head()), static_cast<Slot>(worker.slot()))) {
    switch_ = true;
  }
  ~Cut() { switch_ = false; }

 private:
  net::Cuts cuts_{std::getenv("TENURE_CUTS")};
  net::Cuts::Switch& switch_;
};

template <typename Condition>
bool eventually(Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + kPatient;
  for (; !condition(); std::this_thread::sleep_for(1ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

// By a worker of another host, so that nothing turns the loop of the worker under test.
inline bool pool_empties() {
  Worker judge = join(1);
  return eventually([&] {
    try {
      return judge.claim({.blocks = judge.pool_blocks()}, kPatient).release(kPatient);
    } catch (const Refused&) {
      return false;
    }
  });
}

}  // namespace tenure
