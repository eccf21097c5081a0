#include "core/runtime/task.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

class ManualRuntime : public Runtime {
 public:
  Instant now() const override { return now_; }
  uint64_t random() override { return 4; }
  std::unique_ptr<Link> dial(const Endpoint&, const Credential&, Link::Observer&) override { return nullptr; }
  void pass(Duration time) {
    now_ += time;
    run_due_timers();
  }

 private:
  Instant now_;
};

Task<int> answer_after(Runtime& runtime, Duration delay, int& steps) {
  co_await sleep(runtime, delay);
  co_return ++steps;
}

Task<int> sum_of_two(Runtime& runtime, int& steps) {
  Task<int> slow = answer_after(runtime, 2s, steps);
  const int first = co_await answer_after(runtime, 1s, steps);
  const int second = co_await slow;
  co_return first + second;
}

TEST(Task, ChildrenRunSideBySide) {
  ManualRuntime runtime;
  int steps = 0;
  Task<int> task = sum_of_two(runtime, steps);
  runtime.pass(1s);
  EXPECT_TRUE(task.running());
  runtime.pass(1s);
  ASSERT_FALSE(task.running());
  EXPECT_EQ(task.result(), 3);
}

TEST(Task, DestroyingItCancelsItsChildren) {
  ManualRuntime runtime;
  int steps = 0;
  Task<int> task = sum_of_two(runtime, steps);
  task = {};
  runtime.pass(5s);
  EXPECT_EQ(steps, 0);
}

TEST(Signal, NoticeBeforeTheWaitIsKeptOnce) {
  ManualRuntime runtime;
  Signal signal(runtime);
  signal.notify();
  EXPECT_TRUE(signal.wait(1s).result());
  Task<bool> second = signal.wait(1s);
  runtime.pass(1s);
  EXPECT_FALSE(second.result());
}

}  // namespace
}  // namespace tenure
