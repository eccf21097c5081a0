// Each way in which a blocking call can end before its answer, against each kind of call.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "testing.h"

namespace tenure {
namespace {

struct Stop {};

// A worker whose device does not answer, and a call of its to end.
class Ending {
 public:
  // `end` is given the call, which takes a timeout, and must see it to its end.
  using Call = std::function<void(Timeout)>;
  static void try_each_call(const std::function<void(Ending&, const Call&)>& end) {
    for (const auto& [name, call] : calls()) {
      SCOPED_TRACE(name);
      Ending ending;
      {
        const Cut cut(ending.worker);
        end(ending, [&ending, call = call](Timeout timeout) { call(ending, timeout); });
        ending.interrupts = ending.throws = false;
        std::ranges::fill(ending.buffer_, kReused);
      }
      ending.check_what_is_left();
    }
  }

  std::atomic<bool> interrupts = false;
  std::atomic<bool> throws = false;
  bool closed = false;
  Worker worker =
      connect({.directory = std::getenv("TENURE_DIR"), .head = 0, .timeout = kPatient, .interrupted = [this] {
                 if (throws) throw Stop();
                 return interrupts.load();
               }});

 private:
  static constexpr std::byte kReused{9};

  static std::map<std::string, void (*)(Ending&, Timeout)> calls() {
    return {
        {"claim", [](Ending& self, Timeout limit) { self.worker.claim({3}, limit); }},
        {"claim_many",
         [](Ending& self, Timeout limit) {
           self.worker.claim_many(std::array<ClaimRequest, 2>(), limit)[1].value();
         }},
        {"accept", [](Ending& self, Timeout limit) { self.worker.accept({"never"}, limit); }},
        {"read", [](Ending& self, Timeout limit) { self.claim_.read(0, self.buffer_, limit); }},
        {"write", [](Ending& self, Timeout limit) { self.claim_.write(0, self.buffer_, limit); }},
        {"read_many",
         [](Ending& self, Timeout limit) {
           self.worker.read_many(std::array{Read{&self.claim_, 0, self.buffer_}}, limit)[0].value();
         }},
        {"load", [](Ending& self, Timeout limit) { self.worker.load(self.address(), self.buffer_, limit); }},
        {"store",
         [](Ending& self, Timeout limit) { self.worker.store(self.address(), self.buffer_, limit); }},
        {"release", [](Ending& self, Timeout limit) { self.spare_.release(limit); }},
        {"give", [](Ending& self, Timeout limit) { self.claim_.give(1, "never", limit); }},
    };
  }

  uint64_t address() const { return claim_.block(0) * kBlockSize; }

  void check_what_is_left() {
    if (!closed) {
      std::vector<std::byte> stored(buffer_.size());
      claim_.read(0, stored, kPatient);
      EXPECT_EQ(std::ranges::count(stored, kReused), 0);
    }
    claim_ = {};
    spare_ = {};
    EXPECT_TRUE(pool_empties());
    EXPECT_EQ(std::ranges::count(buffer_, kReused), buffer_.size());
  }

  Claim claim_ = worker.claim({1}, kPatient);
  Claim spare_ = worker.claim({2}, kPatient);
  std::vector<std::byte> buffer_ = std::vector(1 << 20, std::byte{1});
};

TEST(Library, ATimeoutEndsEachCall) {
  Ending::try_each_call([](Ending&, const Ending::Call& call) { EXPECT_THROW(call(20ms), Unavailable); });
}

TEST(Library, AnInterruptEndsEachCall) {
  Ending::try_each_call([](Ending& ending, const Ending::Call& call) {
    ending.interrupts = true;
    EXPECT_THROW(call(1h), Unavailable);
  });
}

TEST(Library, AnExceptionFromInterruptedEndsEachCall) {
  Ending::try_each_call([](Ending& ending, const Ending::Call& call) {
    ending.throws = true;
    EXPECT_THROW(call(1h), Stop);
  });
}

// Close, as interrupted, does not wait for the device.
TEST(Library, AnInterruptedCloseEndsEachCall) {
  Ending::try_each_call([](Ending& ending, const Ending::Call& call) {
    const std::jthread closer([&ending] {
      std::this_thread::sleep_for(20ms);
      ending.interrupts = true;
      ending.worker.close(1h);
    });
    ending.closed = true;
    try {
      call(1h);
    } catch (const Error&) {
      return;  // a release says false instead
    }
  });
}

TEST(Library, AThreadThatIsCancelledFinishesEachCallFirst) {
  Ending::try_each_call([](Ending&, const Ending::Call& call) {
    bool timed_out = false;
    std::thread([&] {
      pthread_cancel(pthread_self());
      try {
        call(20ms);
      } catch (const Unavailable&) {
        timed_out = true;
      }
    }).join();
    ASSERT_TRUE(timed_out);
  });
}

// `interrupted` runs with no lock held, so the answer can come while it does.
TEST(Library, AnOfferThatWasWonWhileInterruptedThrewStandsAgain) {
  std::function<void()> meanwhile;
  Worker worker = connect(
      {.directory = std::getenv("TENURE_DIR"), .head = 0, .timeout = kPatient, .interrupted = [&meanwhile] {
         if (!meanwhile) return false;
         std::exchange(meanwhile, nullptr)();
         throw Stop();
       }});
  meanwhile = [] {
    join(1).claim({2}, kPatient).give(0, "tag", kPatient);
    std::this_thread::sleep_for(200ms);
  };
  EXPECT_THROW(worker.accept({"tag"}, kPatient), Stop);
  EXPECT_EQ(worker.accept({"tag"}, kPatient).block_count(), 2U);
}

}  // namespace
}  // namespace tenure
