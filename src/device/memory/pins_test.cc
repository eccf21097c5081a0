// A long load is stopped halfway, to see who waits for it.
#include <gtest/gtest.h>

#include <future>

#include "device/memory/piece.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;

class PinsTest : public testing::Test, public Rig, private ReplyBuffer {
 protected:
  PinsTest() : Rig({.lanes = 5}) { EXPECT_EQ(claim(alice, 0), kOk); }

  // Whether `work` ends within `limit`, while the block's second chunk is being read.
  bool passes_the_load(Duration limit, const std::function<Status()>& work) {
    EXPECT_EQ(alice.store(Address{0}, std::string(3 * kChunkBytes, 'a')), kOk);
    stopped_ = false;
    const std::jthread loader([this] {
      alice.device->execute(Lane{1}, alice.session, Op::kLoad,
                            bytes_of(Range{Address{kChunkBytes}, kChunkBytes}), *this, kStart);
    });
    wait_until([this] { return stopped_.load(); });
    auto result = std::async(std::launch::async, work);
    const bool passed = result.wait_for(limit) == std::future_status::ready;
    stopped_ = false;
    EXPECT_EQ(result.get(), kOk);
    return passed;
  }

  Client alice = worker(0);

 private:
  std::span<std::byte> prepare(size_t /*size*/) override { std::abort(); }
  void commit(size_t /*size*/) override {}
  bool takes_parts() const override { return true; }
  void add_part(ByteView part) override {
    if (part.size() != sizeof(ReplyHeader)) return;
    stopped_ = true;
    wait_until([this] { return !stopped_; });
  }

  std::atomic<bool> stopped_ = false;
};

TEST_F(PinsTest, OtherChunksOfTheBlockAreFreeMeanwhile) {
  EXPECT_TRUE(passes_the_load(30s, [&] { return alice.load(Address{0}, kChunkBytes).status(); }));
  EXPECT_TRUE(passes_the_load(
      30s, [&] { return alice.store(Address{2 * kChunkBytes}, std::string(2 * kChunkBytes, 'b')); }));
}

TEST_F(PinsTest, StoresToItsChunkWait) {
  for (const uint64_t address : {kChunkBytes - 1, 2 * kChunkBytes - 1})
    EXPECT_FALSE(passes_the_load(20ms, [&] { return alice.store(Address{address}, "bb"); }));
}

TEST_F(PinsTest, AReleaseWaits) {
  EXPECT_FALSE(passes_the_load(20ms, [&] { return release(alice, 0); }));
}

TEST_F(PinsTest, AFenceWaits) {
  EXPECT_FALSE(passes_the_load(20ms, [&] { return fence(alice); }));
}

TEST_F(PinsTest, LanesThatFillOneBlockTogetherLoseNothingAndShowNothingOld) {
  for (size_t round = 1; round <= 40; ++round) {
    const size_t length = round % 2 == 0 ? kChunkBytes : kChunkBytes - 5001 * round;
    const std::string text(length, static_cast<char>(round));
    std::vector<std::jthread> stripes;
    for (unsigned stripe = 0; stripe < 4; ++stripe) {
      stripes.emplace_back([&, stripe, client = alice.on(1 + stripe)] {
        for (const uint64_t chunk : {stripe, stripe + 4}) {
          const Address address{chunk * kChunkBytes};
          EXPECT_EQ(client.store(address, text), kOk);
          EXPECT_TRUE(client.load(address, kChunkBytes).text() ==
                      text + std::string(kChunkBytes - length, '\0'));
        }
      });
    }
    stripes.clear();
    ASSERT_EQ(pass(alice, alice.holder(), 0), kOk);
  }
  EXPECT_EQ(disagreement(), "");
}

}  // namespace
}  // namespace tenure::device
