#include "device/server/line.h"

#include <gtest/gtest.h>

#include <deque>

namespace tenure::server {
namespace {

struct Client {
  unsigned host;
  Duration cost;
  Duration rest;  // between its reply and its next request
  Instant asked{};
  bool waits = false;
  Duration longest_wait{};
  Duration got{};
};

class InTurnTest : public testing::Test {
 protected:
  Client& add(unsigned host, Duration cost, Duration rest = 0s, unsigned connections = 1) {
    while (connections-- > 0) clients_.push_back({host, cost, rest, now_});
    return clients_.back();
  }

  // The first tenth only settles.
  void serve(Duration time = 1s) {
    for (const Instant end = now_ + time; now_ < end;) {
      for (Client& client : clients_) {
        if (client.asked <= now_ && !std::exchange(client.waits, true))
          line_.add(line_.party_of({Role::kWorker, Head{} + client.host}), client);
      }
      Client& client = line_.take();
      if (end - now_ < time * 9 / 10)
        client.longest_wait = std::max(client.longest_wait, now_ - client.asked);
      now_ += client.cost;
      client.got += client.cost;
      client.asked = now_ + client.rest;
      client.waits = false;
      line_.charge(client.cost);
    }
  }

  Instant now_ = Instant() + 1h;
  std::deque<Client> clients_;
  Line<Client> line_;
};

// By equal time, it would wait ten times as long.
TEST_F(InTurnTest, ABusyHostInACrowdWaitsAboutTwiceAsLongAsTheRestAtMost) {
  const Client& busy = add(0, 50us, 0s, 4);
  for (unsigned host = 1; host < 80; ++host) add(host, 20us);
  serve();
  EXPECT_LT(busy.longest_wait, 5 * clients_.back().longest_wait / 2);
}

TEST_F(InTurnTest, ALightHostWaitsForLittleMoreThanOneRequest) {
  for (unsigned host = 1; host <= 20; ++host) add(host, host % 2 == 0 ? 400us : 40us, 0s, 1 + host % 3);
  const Client& light = add(0, 15us, 500us);
  serve();
  EXPECT_LE(light.longest_wait, 440us);
}

TEST_F(InTurnTest, OneThatMakesCallAfterCallGetsAnEqualShareOfTheTime) {
  for (unsigned host = 1; host <= 20; ++host) add(host, 400us);
  const Client& light = add(0, 15us);
  serve();
  EXPECT_GT(light.got, 1000ms / 25);
  EXPECT_LE(light.longest_wait, 20 * 400us);  // one turn of each of the others
}

TEST_F(InTurnTest, MoreConnectionsBuyNoMoreTime) {
  add(1, 50us, 0s, 500);
  const Client& other = add(0, 50us, 0s, 8);
  serve();
  EXPECT_NEAR(in_seconds(8 * other.got), 0.5, 0.02);
}

TEST_F(InTurnTest, CheapRequestsCannotStarveACostlyOne) {
  const Client& costly = add(0, 400us);
  for (unsigned host = 1; host <= 20; ++host) add(host, 10us);
  serve();
  EXPECT_LE(costly.longest_wait, 1ms);
}

}  // namespace
}  // namespace tenure::server
