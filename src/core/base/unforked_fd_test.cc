#include "core/base/unforked_fd.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace tenure {
namespace {

bool holds_in_a_child(const auto& condition) {
  const pid_t child = checked(fork(), "cannot fork");
  if (child == 0) _exit(condition() ? 0 : 1);
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

TEST(Unforked, IsLostToAChildWhichMayThenUseItsNumber) {
  const Fd link = open_file("/dev/null", O_WRONLY);
  const Fd other = open_file("/dev/null", O_WRONLY);
  const Unforked unforked(link);
  const auto works = [&] { return write(link.get(), "x", 1) == 1; };
  EXPECT_FALSE(holds_in_a_child(works));
  EXPECT_TRUE(
      holds_in_a_child([&] { return dup2(other.get(), link.get()) >= 0 && holds_in_a_child(works); }));
  EXPECT_TRUE(works());
}

}  // namespace
}  // namespace tenure
