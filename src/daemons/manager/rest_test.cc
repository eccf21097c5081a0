// How silence is counted for hosts that rest. See model/rest.pml.
#include "core/protocol/rest.h"

#include <gtest/gtest.h>

#include "daemons/manager/silence.h"

namespace tenure::manager {
namespace {

// One device. Its first heads beat as usual, and the others rest, in even turns.
struct Polled {
  Polled(size_t beating, size_t resting, std::shared_ptr<Hearings> hearings = std::make_shared<Hearings>())
      : beating(beating), silence({}, std::move(hearings)) {
    poll.header.managers[ControlHeader::kSplit] = kMaxDevices;
    poll.records.assign(beating + resting, {.tenancy = {Incarnation{1}, Standing::kLive}});
    for (size_t head = 0; head < poll.records.size(); ++head) beat(head);
    silence.observe(poll);
  }
  void beat(size_t head) {
    poll.records[head].beat = beat_value(polls + 1, head < beating ? 0s : kLongestRest);
    poll.records[head].heard_at = poll.now;
  }
  // Returns how many it fenced. The heads below `first_heard` are silent.
  size_t step(size_t first_heard) {
    poll.now += kPollInterval;
    ++polls;
    for (size_t head = first_heard; head < poll.records.size(); ++head) {
      if (head < beating || (polls + head) % (kLongestRest / kPollInterval) == 0) beat(head);
    }
    const std::vector<Fence> fences = silence.observe(poll);
    for (const Fence& fence : fences) {
      poll.records[raw(fence.head)].tenancy = {fence.incarnation, Standing::kFenced};
      poll.records[raw(fence.head)].cause = raw(fence.cause);
    }
    return fences.size();
  }
  int polls_to_fence(size_t first_heard) {
    for (int count = 1; count <= 1000; ++count) {
      if (step(first_heard) > 0) return count;
    }
    return 0;
  }

  const size_t beating;
  uint64_t polls = 0;
  control::Heads poll{.status = Status::kOk, .now = DeviceTime(1000s)};
  Silence silence;
};

TEST(Rest, PutsOffTheTimeoutByItsLengthEvenAfterAReconnect) {
  EXPECT_EQ(Polled(0, 1).polls_to_fence(0), 0);
  EXPECT_EQ(Polled(0, 1).polls_to_fence(1), 110);
  Polled device(0, 1);
  device.silence.start_over();
  EXPECT_EQ(device.polls_to_fence(1), 111);
}

TEST(Rest, EndsWithAnAgentThatCountsOnFromItsBeat) {
  EXPECT_EQ(rest_of({.beat = beat_value(7, 2s)}), 2s);
  EXPECT_EQ(rest_of({.beat = beat_value(7, 2s) + 1}), 0s);
}

TEST(Rest, FollowsTheFenceOfAHostThatNoDeviceHears) {
  const auto hearings = std::make_shared<Hearings>();
  Polled home(1, 0, hearings);
  Polled far(0, 1, hearings);
  for (int polls = 1; polls <= 31; ++polls) {
    EXPECT_EQ(home.step(1), polls == 30 ? 1 : 0);
    EXPECT_EQ(far.step(1), polls == 31 ? 1 : 0);
  }
}

TEST(Rest, FollowsNoFenceOfAHostThatAnotherHomeHears) {
  const auto hearings = std::make_shared<Hearings>();
  Polled lost(1, 0, hearings);
  Polled home(1, 0, hearings);
  Polled far(0, 1, hearings);
  for (int polls = 1; polls <= 200; ++polls) {
    home.step(0);
    EXPECT_EQ(lost.step(1), polls == 30 ? 1 : 0);
    EXPECT_EQ(far.step(0), 0);
  }
}

TEST(Rest, OfMostHostsHidesNoFailureOfTheNetwork) { EXPECT_EQ(Polled(32, 480).polls_to_fence(512), 300); }

TEST(Rest, OfMostHostsDoesNotMakeAFewDeathsAMajority) { EXPECT_EQ(Polled(32, 480).polls_to_fence(32), 30); }

TEST(Rest, IsBrokenOnceForAHostThatIsOfferedABlockOrWhoseBeatIsLate) {
  Polled device(1, 1);
  device.poll.records[1].offered = 1;
  std::vector<Head> woken;
  for (int polls = 0; polls < 10; ++polls) {
    device.step(2);
    std::ranges::copy(device.silence.to_wake(), std::back_inserter(woken));
  }
  EXPECT_EQ(woken, (std::vector{Head{1}, Head{0}}));
}

}  // namespace
}  // namespace tenure::manager
