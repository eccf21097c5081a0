// Requests that a host give blocks back. They take nothing away, and lapse by themselves.
#pragma once

#include "control/offers/offer.h"

namespace tenure::offers {

enum class Wish : uint8_t { kNone, kTag, kRange, kAmount, kDefragment };

struct Request {
  DeviceTime until{};  // also tells it from the others; a manager takes the place by a CAS of this word
  Incarnation incarnation{};
  Block first{};  // with `count`, for kRange and kDefragment
  uint32_t count = 0;
  Wish wish{};
  std::array<uint8_t, 7> zero{};
  Tag tag;
  std::array<uint32_t, kMaxSlots> keep{};  // for kAmount: what each slot may go on holding
  DeviceTime written{};                    // equal to `until` once the rest is stored

  bool concerns(Incarnation live) const { return incarnation == Incarnation{} || incarnation == live; }
};
inline constexpr size_t kRequestsPerHead = (kRequestAreaBytes - kOldWantsBytes) / sizeof(Request);

// How often a worker reads its host's requests. The agent usually announces a request first. This poll
// covers an announcement that was lost, and claims that are newer than a request.
inline constexpr Duration kRequestPoll = 1s;

// Those that stand. Nothing, if the device did not answer.
Task<std::optional<std::vector<Request>>> read_requests(Channel& channel, const Layout& layout, Head head);

// By a manager. It stands for `lifetime`, and the head is rung. kQuota: the head has too many already.
Task<Status> post_request(Channel& channel, const Layout& layout, Head head, Request& request,
                          Duration lifetime);
Task<> retract_request(Channel& channel, const Layout& layout, Head head, DeviceTime until);

}  // namespace tenure::offers
