#include <gtest/gtest.h>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

class NewsTest : public testing::Test {
 protected:
  Client listener(Identity who, Purpose purpose) {
    who.purpose = purpose;
    Client client{&*rig_.device, rig_.admit(who).session};
    EXPECT_EQ(hear(client).bits, News::all().bits);
    return client;
  }
  Client worker(uint16_t head) { return listener(rig_.worker(head).identity(), Purpose::kClaims); }
  News hear(const Client& client) const { return {client.load(rig_.layout.header.start, 8).header().news}; }

  std::vector<std::optional<Head>> told_;
  Rig rig_{{.tell = [this](std::optional<Head> head) { told_.push_back(head); }}};
};

TEST_F(NewsTest, AWorkerHearsOnceOfItsOwnHeadsChanges) {
  const Client first = worker(0);
  const Client second = worker(1);
  rig_.manager.store(rig_.layout.figures.at(1), 7);
  EXPECT_FALSE(hear(first).any());
  EXPECT_EQ(hear(second).bits, News().add(Topic::kFigures).bits);
  EXPECT_FALSE(hear(second).any());
  rig_.manager.swap(rig_.layout.requests.at(0), 0, 5);
  EXPECT_EQ(hear(first).bits, News().add(Topic::kRequests).bits);
}

TEST_F(NewsTest, AStoreOfWhatStandsIsNoNews) {
  rig_.manager.store(rig_.layout.figures.at(0), 7);
  const Client client = worker(0);
  rig_.manager.store(rig_.layout.figures.at(0), 7);
  EXPECT_FALSE(hear(client).any());
}

TEST_F(NewsTest, AnIdleLinkIsWokenOnceUntilItAsksAgain) {
  const Client client = worker(2);
  told_.clear();
  for (const uint64_t word : {1, 2, 3}) rig_.manager.store(rig_.layout.requests.at(2), word);
  EXPECT_EQ(told_, std::vector<std::optional<Head>>{Head{2}});
  EXPECT_TRUE(client.session.news.for_event().has(Topic::kRequests));
  EXPECT_FALSE(hear(client).any());
  rig_.manager.store(rig_.layout.requests.at(2), 4);
  EXPECT_EQ(told_.size(), 2);
}

TEST_F(NewsTest, ManagersHearOfWorkersRecords) {
  const Client client = worker(3);
  const Client manager = listener({.role = Role::kManager}, Purpose::kWatch);
  client.store(rig_.layout.records.at(Layout::slot_index(Head{3}, Slot{0})) + offsetof(WorkerRecord, held),
               1);
  EXPECT_TRUE(told_.empty());
  EXPECT_EQ(hear(manager).bits, News().add(Topic::kRecords).bits);
  EXPECT_FALSE(hear(client).any());
}

TEST_F(NewsTest, APeerWithoutTheFeatureSeesZeros) {
  const Hail old{.features = kRequiredFeatures};
  const Client client{&*rig_.device, rig_.device->admit({}, rig_.worker(0).identity(), kStart, old).session};
  EXPECT_FALSE(hear(client).any());
}

TEST(QueueTime, IsRoundedDownByLessThanAnEighth) {
  for (Duration time = 0s; time < 1000s; time += time / 50 + 1us) {
    ReplyHeader header{};
    header.set_queue_time(time);
    EXPECT_LE(header.queue_time(), time);
    EXPECT_LT(time - header.queue_time(), time / 8 + 1us);
  }
}

}  // namespace
}  // namespace tenure::device
