// Requests that a host give blocks back. They take nothing away, and lapse by themselves.
#pragma once

#include "control/offers/offer.h"
#include "core/protocol/release_request.h"

namespace tenure::offers {

// How often a worker reads its host's requests. The agent usually announces a request first. This poll
// covers an announcement that was lost, and claims that are newer than a request.
inline constexpr Duration kRequestPoll = 1s;

struct Postings {
  std::vector<Request> standing;
  uint64_t asked = 0;  // for an Answer
};
// Each of these three gives nothing if the device did not answer.
Task<std::optional<Postings>> read_postings(Channel& channel, const Layout& layout, Head head);
// The workers that may hold hand-overs and have yet to answer a request by tag, with the blocks that each
// holds.
Task<std::optional<std::map<Slot, BlockCount>>> read_unanswered(Channel& channel, const Layout& layout,
                                                                Head head);
// Those that stand.
Task<std::optional<std::vector<Request>>> read_requests(Channel& channel, const Layout& layout, Head head);

// By a manager. It stands for `lifetime`, and the head is rung. kQuota: the head has too many already.
Task<Status> post_request(Channel& channel, const Layout& layout, Head head, Request& request,
                          Duration lifetime);
Task<> retract_request(Channel& channel, const Layout& layout, Head head, DeviceTime until);

}  // namespace tenure::offers
