#include "core/base/owning_process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace tenure {
namespace {

// _Fork runs no handlers.
bool holds_in_a_child(const auto& condition) {
  const pid_t child = _Fork();
  if (child == 0) _exit(condition() ? 0 : 1);
  int status = -1;
  return waitpid(child, &status, 0) == child && status == 0;
}

TEST(OwningProcess, IsNoDescendant) {
  const OwningProcess parent;
  EXPECT_TRUE(holds_in_a_child([&] {
    if (parent.is_this()) return false;
    const OwningProcess child;
    const OwningProcess same;
    return child.is_this() && same.is_this() && !parent.is_this() && holds_in_a_child([&] {
             return OwningProcess().is_this() && !child.is_this() && !parent.is_this();
           });
  }));
  EXPECT_TRUE(parent.is_this());
}

}  // namespace
}  // namespace tenure
