// Many workers' lines on a model of a device, which shares its time equally among the hosts that have work.
#include "device/memory/bookings.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace tenure::device {
namespace {

constexpr uint64_t kMiB = 1 << 20;
constexpr Duration kStep = 2ms;
constexpr Duration kTimeout = 500ms;
constexpr uint64_t kBytesPerStep = 3 * kMiB;
constexpr double kMeanValue = 17 * kMiB;

class Crowd : public testing::Test {
 protected:
  struct Value {
    uint64_t size = 0;
    uint64_t left = 0;
    DeviceTime deadline;
    Duration timeout{};
  };
  struct Worker {
    Caller caller;
    std::deque<Value> line;

    uint64_t waiting() const {
      uint64_t sum = 0;
      for (const Value& value : line) sum += value.left;
      return sum;
    }
  };
  struct Host {
    std::vector<Worker> workers;
    uint64_t most_per_step = kBytesPerStep;
    uint64_t good_bytes = 0;
    uint64_t refused = 0;
    uint64_t missed = 0;
  };

  void add_hosts(size_t count, size_t workers) {
    for (; count > 0; --count) {
      const Head head = Head{} + hosts.size();
      Host& host = hosts.emplace_back();
      for (size_t slot = 0; slot < workers; ++slot)
        host.workers.push_back({{.head = head, .role = Role::kWorker, .slot = Slot{} + slot}});
    }
  }

  void ask(Host& host, uint64_t size, Duration timeout = kTimeout) {
    Worker& worker = host.workers[random() % host.workers.size()];
    const Booking booking{worker.waiting() + size, timeout, Booking::Kind::kAsk};
    if (bookings.book(worker.caller, booking, now) == Crowding::kBusy) {
      ++host.refused;
    } else {
      worker.line.push_back({size, size, now + timeout, timeout});
    }
  }

  // So many times what the device can move, in values of 2 to 32 MiB, from the first `from` hosts.
  void offer(
      double load, Duration time, size_t from, const std::function<void()>& also = [] {}) {
    for (const DeviceTime end = now + time; now < end; step()) {
      if (static_cast<double>(random() % 1000) < 1000 * load * kBytesPerStep / kMeanValue)
        ask(hosts[random() % from], (1 + random() % 16) * 2 * kMiB);
      also();
    }
  }
  void pass(Duration time) { offer(0, time, 1); }

  void step() {
    now += kStep;
    const auto is_active = [](const Worker& worker) { return !worker.line.empty(); };
    const auto has_work = [&](const Host& host) { return std::ranges::any_of(host.workers, is_active); };
    const uint64_t share = kBytesPerStep / std::max<int64_t>(std::ranges::count_if(hosts, has_work), 1);
    for (Host& host : hosts) {
      const uint64_t active = std::ranges::count_if(host.workers, is_active);
      for (Worker& worker : host.workers) {
        if (is_active(worker) && host.most_per_step > 0)
          move(host, worker, std::min(share, host.most_per_step) / active);
      }
    }
  }

  void move(Host& host, Worker& worker, uint64_t bytes) {
    bookings.note_moved(worker.caller, std::max<uint64_t>(bytes, 16 << 10));
    while (!worker.line.empty()) {
      Value& first = worker.line.front();
      const uint64_t moved = std::min(bytes, first.left);
      first.left -= moved;
      bytes -= moved;
      if (first.left > 0 && now < first.deadline) return;
      const Value ended = first;
      worker.line.pop_front();
      if (ended.left == 0) {
        host.good_bytes += ended.size;
      } else {
        ++host.missed;
        bookings.book(worker.caller, {worker.waiting(), ended.timeout, Booking::Kind::kMiss}, now);
      }
    }
  }

  uint64_t sum(uint64_t Host::*count) const {
    uint64_t all = 0;
    for (const Host& host : hosts) all += host.*count;
    return all;
  }
  void forget_counts() {
    for (Host& host : hosts) host.good_bytes = host.refused = host.missed = 0;
  }
  double goodput(Duration time) const {
    return static_cast<double>(sum(&Host::good_bytes)) / static_cast<double>(kBytesPerStep * (time / kStep));
  }

  Bookings bookings;
  std::deque<Host> hosts;
  DeviceTime now{std::chrono::hours(1000)};
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(Crowd, HundredsOfWorkersKeepTheGoodputAndHearAtOnceOfTheirExcess) {
  add_hosts(64, 8);
  for (const double load : {2.0, 5.0}) {
    offer(load, 2s, 64);
    forget_counts();
    offer(load, 10s, 64);
    EXPECT_GT(goodput(10s), 0.95);
    EXPECT_LT(sum(&Host::missed), sum(&Host::refused) / 50);
    EXPECT_GT(std::ranges::min(hosts, {}, &Host::good_bytes).good_bytes, sum(&Host::good_bytes) / 64 / 2);
  }
}

TEST_F(Crowd, HostsThatAskAgainAndAgainLeaveOthersTheirShare) {
  add_hosts(16, 16);
  const auto pester = [this] {
    for (size_t host = 8; host < 16; ++host) ask(hosts[host], 2 * kMiB);
  };
  offer(0.25, 3s, 8, pester);
  forget_counts();
  offer(0.25, 10s, 8, pester);
  uint64_t modest = 0;
  for (size_t host = 0; host < 8; ++host) modest += hosts[host].good_bytes;
  EXPECT_GT(modest, sum(&Host::good_bytes) / 5);
  EXPECT_GT(goodput(10s), 0.9);
}

TEST_F(Crowd, ABurstThatFitsIsNotRefusedNorIsItOnceAnOverloadIsOver) {
  add_hosts(16, 8);
  for (int round = 0; round < 2; ++round) {
    forget_counts();
    for (size_t value = 0; value < 80; ++value) ask(hosts[value % 16], 8 * kMiB);
    pass(1s);
    EXPECT_EQ(sum(&Host::good_bytes), 80 * 8 * kMiB);
    offer(3, 2s, 16);
    pass(7s);
  }
}

TEST_F(Crowd, ADeepQueueWithTimeToSpareIsNotRefusedAndTakesOnlyItsShare) {
  add_hosts(16, 8);
  add_hosts(2, 1);
  offer(2, 2s, 16);
  forget_counts();
  for (int value = 0; value < 200; ++value) ask(hosts[16 + value % 2], 8 * kMiB, 20s);
  offer(2, 3s, 16);
  EXPECT_EQ(hosts[16].refused + hosts[17].refused, 0);
  EXPECT_GT(sum(&Host::good_bytes) - hosts[16].good_bytes - hosts[17].good_bytes,
            kBytesPerStep * (2s / kStep));
}

TEST_F(Crowd, AHostThatIsSlowByItselfGetsNobodyElseRefused) {
  add_hosts(1, 16);
  add_hosts(16, 4);
  hosts[0].most_per_step = kBytesPerStep / 10;
  offer(0.5, 3s, 1);
  ASSERT_GT(hosts[0].refused, 0);
  for (size_t value = 0; value < 64; ++value) ask(hosts[1 + value % 16], 8 * kMiB);
  EXPECT_EQ(sum(&Host::refused), hosts[0].refused);
}

TEST_F(Crowd, ManyHostsThatAreSlowByThemselvesGetNoQuickOneRefused) {
  add_hosts(7, 1);
  for (size_t host = 0; host < 6; ++host) hosts[host].most_per_step = kBytesPerStep / 128;
  for (int turn = 0; turn < 80; ++turn) {
    ask(hosts[6], 32 * kMiB);
    offer(1, 250ms, 6);
  }
  ASSERT_GT(sum(&Host::missed), 0);
  EXPECT_EQ(hosts[6].good_bytes, 80 * 32 * kMiB);
}

TEST_F(Crowd, ManyHostsThatAreSlowByThemselvesGetNoNewcomerRefused) {
  add_hosts(17, 1);
  for (size_t host = 0; host < 16; ++host) hosts[host].most_per_step = kBytesPerStep / 128;
  offer(2, 7s, 16);
  ask(hosts[16], 32 * kMiB);
  EXPECT_EQ(hosts[16].refused, 0);
}

TEST_F(Crowd, NorSeveralNewcomersNorOneThatBeganWithAShortAccess) {
  add_hosts(16, 1);
  for (Host& host : hosts) host.most_per_step = kBytesPerStep / 128;
  for (const Duration apart : {0ms, 20ms, 100ms}) {
    offer(2, 7s, 16);
    for (int count = 0; count < 4; ++count) {
      add_hosts(1, 1);
      ask(hosts.back(), 32 * kMiB);
      EXPECT_EQ(hosts.back().refused, 0) << count << " " << apart / 1ms;
      offer(2, apart, 16);
    }
  }
  offer(2, 7s, 16);
  add_hosts(1, 1);
  for (const uint64_t size : {2 * kMiB, 32 * kMiB}) {
    ask(hosts.back(), size);
    offer(2, 300ms, 16);
  }
  EXPECT_EQ(hosts.back().refused, 0);
}

// A known issue: see journal/bugs/slow-hosts-make-an-idle-device-busy.md.
TEST_F(Crowd, ExpectedToFailNorATenthNewcomerAtOneInstant) {
  add_hosts(26, 1);
  for (size_t host = 0; host < 16; ++host) hosts[host].most_per_step = kBytesPerStep / 128;
  offer(2, 7s, 16);
  forget_counts();
  for (size_t host = 16; host < 26; ++host) ask(hosts[host], 32 * kMiB);
  pass(kTimeout * 2 / 3);
  for (size_t host = 16; host < 26; ++host) {
    ASSERT_TRUE(hosts[host].refused > 0 || hosts[host].good_bytes > 0);  // so there was time to spare
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sum(&Host::refused), 0), "");
}

TEST_F(Crowd, ACrowdOfNewcomersDoesNotSpoilAnOverloadsGoodput) {
  add_hosts(128, 1);
  offer(2, 5s, 64);
  forget_counts();
  for (size_t host = 64; host < 128; ++host) ask(hosts[host], 32 * kMiB);
  offer(2, 2s, 64);
  EXPECT_GT(goodput(2s), 0.9);
}

TEST_F(Crowd, WhatDeadHostsHadBookedIsSoonForgotten) {
  add_hosts(16, 8);
  offer(2, 2s, 16);
  for (size_t host = 8; host < 16; ++host) {
    ask(hosts[host], 1024 * kMiB, 1h);
    hosts[host].workers.clear();
  }
  forget_counts();
  offer(2, 3s, 8);
  EXPECT_GT(goodput(3s), 0.9);
}

}  // namespace
}  // namespace tenure::device
