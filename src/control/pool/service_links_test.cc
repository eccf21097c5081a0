#include "control/pool/service_links.h"

#include <gtest/gtest.h>

#include "control/pool/testing.h"

namespace tenure::control {
namespace {

TEST(Probes, ManyDaemonsThatStartTogetherTakeTurns) {
  constexpr unsigned kDaemons = 200;
  TestPool pool;
  const Credential credential{pool.add(kSegmentBlocks).manager.identity()};
  int probes = 0;
  pool.loses_reply = [&probes] { return ++probes == 0; };
  std::deque<ServiceLinks> links;
  std::deque<NoticeSender> senders;
  while (senders.size() < kDaemons) {
    links.emplace_back(pool, credential, pool.sites);
    senders.emplace_back(
        links.back(), NoticeSender::When::kInTrouble, [] { return ""; }, kDaemons);
  }
  for (int second = 0; second < 54; ++second) {
    const int before = probes;
    pool.pass(1s);
    EXPECT_LT(probes - before, 20);
  }
  EXPECT_GE(probes, kDaemons);
}

TEST(Probes, OfOneDaemonAreNoMoreOnManyDevicesThanOnFour) {
  TestPool pool;
  while (pool.rigs.size() < 16) pool.add(64);
  int probes = 0;
  pool.loses_reply = [&probes] { return ++probes == 0; };
  ServiceLinks links(pool, {pool.rigs[0].manager.identity()}, pool.sites);
  const NoticeSender sender(links, NoticeSender::When::kInTrouble, [] { return ""; });
  pool.pass(21s);
  EXPECT_EQ(probes, 16);
  EXPECT_EQ(pool.dials, 16);
}

}  // namespace
}  // namespace tenure::control
