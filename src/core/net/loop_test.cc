#include "core/net/loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "core/net/socket.h"

namespace tenure::net {
namespace {

Fd readable() { return Fd(eventfd(1, EFD_CLOEXEC)); }

TEST(Loop, TimersFireInOrderAndNeverEarly) {
  Loop loop;
  const Instant began = loop.now();
  std::vector<Duration> fired;
  std::vector<Runtime::Timer> timers;
  for (const Duration delay : {3000us, 100us, 900us}) {
    timers.push_back(loop.at(began + delay, [&, delay] {
      EXPECT_GE(loop.now() - began, delay);
      fired.push_back(delay);
    }));
  }
  while (fired.size() < 3) loop.turn(Instant::max());
  EXPECT_TRUE(std::ranges::is_sorted(fired));
}

TEST(Loop, SleepsOnceForEachTimer) {
  const auto sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  Loop loop;
  const int64_t before = sleeps();
  for (int turn = 0; turn < 100; ++turn) loop.turn(loop.now() + 1900us);
  EXPECT_LT(sleeps() - before, 110);
}

TEST(Loop, SleepsAgainAfterAWakeThoughNobodyWaits) {
  Loop loop;
  loop.set_attended(false);
  loop.wake();
  int turns = 0;
  for (const Instant end = loop.now() + 20ms; loop.now() < end; ++turns) loop.turn(end);
  EXPECT_LT(turns, 5);
}

TEST(Loop, ATurnWhoseTimeIsPastStillSeesEveryReadyDescriptor) {
  Loop loop;
  unsigned calls = 0;
  std::vector<Fd> fds;
  std::vector<std::unique_ptr<Loop::Watch>> watches;
  for (int i = 0; i < 100; ++i) {
    watches.push_back(loop.watch(fds.emplace_back(readable()).get(), [&] { ++calls; }));
  }
  loop.turn(Instant::min());
  EXPECT_EQ(calls, 100);
}

TEST(Loop, AnEventForADestroyedWatchReachesNeitherItNorItsSuccessor) {
  Loop loop;
  std::array<Fd, 2> fds{readable(), readable()};
  std::array<std::unique_ptr<Loop::Watch>, 2> watches;
  unsigned calls = 0;
  const auto replace_both = [&] {
    watches = {};
    fds = {};
    for (size_t i = 0; i < 2; ++i) {
      fds[i] = Fd(eventfd(0, EFD_CLOEXEC));
      watches[i] = loop.watch(fds[i].get(), [] { ADD_FAILURE(); });
    }
    ++calls;
  };
  for (size_t i = 0; i < 2; ++i) watches[i] = loop.watch(fds[i].get(), replace_both);
  loop.turn(Instant::max());
  EXPECT_EQ(calls, 1);
}

TEST(Loop, FlushWakesTheTurningThreadForAnEarlierTimer) {
  Loop loop;
  Mutex mutex;
  bool fired = false;
  Runtime::Timer timer;
  mutex.lock();
  const std::jthread other([&] {
    const MutexLock held(mutex);
    timer = loop.after(1ms, [&] { fired = true; });
    loop.flush();
  });
  const Instant limit = loop.now() + 60s;
  while (!fired) loop.turn(limit, &mutex);
  mutex.unlock();
  EXPECT_LT(loop.now(), limit);
}

TEST(Loop, AWakeIsKeptForTheNextTurn) {
  Loop loop;
  const Instant limit = loop.now() + 60s;
  for (int i = 0; i < 3; ++i) {
    loop.wake();
    loop.turn(limit);
  }
  EXPECT_LT(loop.now(), limit);
}

TEST(LoopDeathTest, RunsUntilAStopSignal) {
  const auto daemon = [] {
    block_stop_signals();
    Loop loop;
    const auto timer = loop.after(1ms, [] { kill(getpid(), SIGTERM); });
    loop.run_until_stopped();
    _exit(7);
  };
  EXPECT_EXIT(daemon(), testing::ExitedWithCode(7), "");
}

TEST(Loop, AFailedDialIsReportedLaterAndNotFromTheCall) {
  struct Closed : Link::Observer {
    void on_open(const DeviceInfo& /*device*/) override { ADD_FAILURE(); }
    void on_reply(const ReplyView& /*reply*/) override { ADD_FAILURE(); }
    void on_close(Status closed, FenceCause /*cause*/) override { status = closed; }
    std::optional<Status> status;
  };
  Loop loop;
  const Fd deaf = listen_tcp("127.0.0.1:0");
  const std::string address = "127.0.0.1:" + std::to_string(port_of(deaf));
  shutdown(deaf.get(), SHUT_RDWR);
  for (const Endpoint& endpoint :
       {Endpoint{address}, Endpoint{"no port"}, Endpoint{"", "/nonexistent/socket"}}) {
    Closed observer;
    const auto link = loop.dial(endpoint, {}, observer);
    EXPECT_FALSE(observer.status);
    while (!observer.status) loop.turn(Instant::max());
    EXPECT_EQ(observer.status, Status::kBroken);
  }
}

TEST(Socket, MessagesAndDescriptorsPassAtAPathOfAnyLength) {
  const std::filesystem::path folder = testing::TempDir() + std::string(150, 'x') + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  listen_unix(folder / "socket", 0600);  // leaves a stale one
  const Fd listener = listen_unix(folder / "socket", 0600);
  Fd client = connect_unix(folder / "socket");
  std::filesystem::remove_all(folder);
  const Fd server = accept_from(listener);
  EXPECT_FALSE(accept_from(listener));
  EXPECT_FALSE(receive_message(server));

  const std::string longest(kMaxMessageBytes, 'y');
  EXPECT_FALSE(send_message(client, longest + "y"));
  ASSERT_TRUE(send_message(client, "take this", readable()));
  ASSERT_TRUE(send_message(client, longest));
  client = {};

  const Message first = receive_message(server).value();
  eventfd_t count = 0;
  eventfd_read(first.passed.get(), &count);
  EXPECT_EQ(first.text, "take this");
  EXPECT_EQ(count, 1);
  EXPECT_EQ(receive_message(server).value().text, longest);
  EXPECT_EQ(receive_message(server).value().text, "");
  EXPECT_FALSE(send_message(server, "anyone?"));
}

TEST(Socket, OnlyLoopbackCountsAsLocal) {
  const auto loopback = [](const std::string& host) {
    return is_loopback(resolve_numeric(host + ":1").at(0));
  };
  for (const char* host : {"127.0.0.1", "127.9.9.9", "[::1]", "[::ffff:127.0.0.1]"}) {
    EXPECT_TRUE(loopback(host)) << host;
  }
  for (const char* host :
       {"192.0.2.127", "128.0.0.1", "[2001:db8::1]", "[::ffff:192.0.2.1]", "[::127.0.0.1]"}) {
    EXPECT_FALSE(loopback(host)) << host;
  }
}

TEST(Socket, ABadAddressIsNamed) {
  for (const char* address : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:12x"}) {
    try {
      resolve(address);
      ADD_FAILURE() << address;
    } catch (const std::invalid_argument& error) {
      EXPECT_NE(std::string(error.what()).find(address), std::string::npos);
    }
  }
}

}  // namespace
}  // namespace tenure::net
