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

}  // namespace
}  // namespace tenure::control
