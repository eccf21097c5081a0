// Caches whose keeper never starts.
#include "tenure/cache.h"

#include <gtest/gtest.h>

#include <thread>

#include "core/base/system.h"
#include "core/base/temp_folder.h"
#include "core/net/socket.h"

namespace tenure {
namespace {

struct Program {
  Program(const std::filesystem::path& socket, std::vector<std::string> keeper_command) {
    const auto interrupted = [own = std::this_thread::get_id()] {
      EXPECT_EQ(std::this_thread::get_id(), own);
      return true;
    };
    cache.emplace(CacheOptions{.socket = socket,
                               .keeper_command = std::move(keeper_command),
                               .warn = [this](const std::string& /*why*/) { ++warnings; },
                               .interrupted = interrupted});
  }

  std::atomic<int> warnings = 0;
  std::optional<Cache> cache;
};

class WithoutKeeper : public testing::Test {
 protected:
  TempFolder folder_;
  const std::filesystem::path socket_ = folder_.path() / "agent.sock";
  const Fd agent_ = net::listen_unix(socket_, 0600);
};

TEST_F(WithoutKeeper, EachOpenCacheIsWarnedAndNoClosedOne) {
  Program first(socket_, {"false"});
  Program second(socket_, {"false"});
  first.cache.reset();
  const int before = first.warnings;
  const Program third(socket_, {"false"});
  EXPECT_TRUE(poll_until(60s, 1ms, [&] { return second.warnings > 0 && third.warnings > 0; }));
  EXPECT_EQ(first.warnings, before);
}

TEST_F(WithoutKeeper, OnlyACallAsksWhetherItIsInterrupted) {
  const std::filesystem::path starts = folder_.path() / "starts";
  const Program program(socket_, {"sh", "-c", "echo >> $0", starts});
  EXPECT_TRUE(poll_until(60s, 1ms, [&] { return exists(starts) && file_size(starts) >= 2; }));
}

TEST_F(WithoutKeeper, AKeeperThatMadeWayIsStartedAgainWithinOneWait) {
  const std::filesystem::path starts = folder_.path() / "starts";
  bool again = false;
  const Cache cache({.socket = socket_,
                     .keeper_command = {"sh", "-c", "echo >> $0", starts},
                     .interrupted = [&] { return again = exists(starts) && file_size(starts) >= 2; }});
  EXPECT_TRUE(again);
}

}  // namespace
}  // namespace tenure
