// How a Cache's batch ends before its device has answered.
#include "tenure/cache.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/config/process.h"
#include "testing.h"

namespace tenure {
namespace {

struct Stop {};

// Batches of one key, whose value is there at first.
class Batches {
 public:
  Batches() {
    EXPECT_TRUE(eventually([this] { return cache.set("key", page_); }));
  }

  // The device serves none of the host's workers meanwhile.
  void stall(std::function<bool()> interrupted, const std::function<void()>& call) {
    interrupted_ = std::move(interrupted);
    cut(true);
    call();
    interrupted_ = nullptr;
    std::ranges::fill(buffer_, kReused);
    cut(false);
    EXPECT_TRUE(eventually([this] { return cache.set("other", page_); }));  // after any earlier access
    EXPECT_EQ(std::ranges::count(buffer_, kReused), buffer_.size());
  }
  void get_many() {
    const std::span<std::byte> part = buffer_;
    std::vector<CacheGet> items(64, {"key", {&part, 1}});
    cache.get_many(items);
  }
  void set_many() {
    const std::span<const std::byte> part = buffer_;
    std::vector<CacheSet> items(16, {"key", {&part, 1}});
    cache.set_many(items);
  }

 private:
  static constexpr std::byte kReused{9};

  void cut(bool on) const {
    for (unsigned slot = 0; slot < kMaxSlots; ++slot) cuts_.worker(Head{0}, static_cast<Slot>(slot)) = on;
  }

  const net::Cuts cuts_{std::getenv("TENURE_CUTS")};
  const std::vector<std::byte> page_{64 << 10, std::byte{1}};
  std::vector<std::byte> buffer_ = page_;
  std::function<bool()> interrupted_;
  const cluster::Child keeper_{{cluster::own_executable().parent_path() / "../bin/tenure", "cache", "--dir",
                                std::getenv("TENURE_DIR"), "--head", "0"}};

 public:
  Cache cache{{.directory = std::getenv("TENURE_DIR"),
               .head = 0,
               .timeout = kPatient,
               .keeper_command = {"true"},
               .interrupted = [this] { return interrupted_ && interrupted_(); }}};
};

TEST(Library, WhatACachesInterruptedThrowsReachesTheCallerOnceTheBatchHasEnded) {
  Batches batches;
  batches.stall([]() -> bool { throw Stop(); }, [&] { EXPECT_THROW(batches.get_many(), Stop); });
  batches.stall([]() -> bool { throw std::runtime_error("stop"); },
                [&] { EXPECT_THROW(batches.get_many(), std::runtime_error); });
  batches.stall([]() -> bool { throw Stop(); }, [&] { EXPECT_THROW(batches.set_many(), Stop); });
  EXPECT_FALSE(batches.cache.get("key"));
}

TEST(Library, ACachesBatchIsNoCancellationPoint) {
  Batches batches;
  for (const auto call : {&Batches::get_many, &Batches::set_many}) {
    bool returned = false;
    const auto cancel_then_stop = [asked = 0]() mutable {
      pthread_cancel(pthread_self());
      return ++asked == 2;
    };
    batches.stall(cancel_then_stop, [&] {
      std::jthread([&] {
        (batches.*call)();
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
        returned = true;
      }).join();
    });
    EXPECT_TRUE(returned);
  }
}

}  // namespace
}  // namespace tenure
