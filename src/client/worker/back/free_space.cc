#include "client/worker/back/free_space.h"

namespace tenure::worker {

Task<std::optional<Reply>> FreeSpace::look(std::vector<Range> ranges) {
  Runtime& runtime = session_.runtime();
  const Instant sent = runtime.now();
  const BlockCount claimed = claimed_;
  ranges.push_back({session_.layout().room.start, sizeof(Room)});
  std::optional<Reply> reply = co_await session_.read(ranges);
  if (!reply) co_return reply;

  const size_t rest = reply->payload.size() - sizeof(Room);
  room_ = read_as<Room>(ByteView(reply->payload).subspan(rest));
  reply->payload.resize(rest);
  looked_at_ = sent;
  claimed_seen_ = claimed;
  freed_seen_ = freed_;
  clock_lead_ = reply->now.time_since_epoch() - runtime.now().time_since_epoch();
  latest_trip_ = runtime.now() - sent;
  quick_trip_ = std::min(quick_trip_ + quick_trip_ / 16, latest_trip_);
  ++looks_;
  rival_seen_ = sent - room_.quiet;
  // If all workers had the same threshold, all that looked within one round trip would cross it together.
  last_blocks_ = most_last_blocks() - runtime.random() % (most_last_blocks() / 2 + 1);
  co_return reply;
}

// Work that was answered before the claim began is usually a whole round trip old by the time of the look. To
// count on that saves a second look, but round trips vary. So a worker does it only once it has been sure of
// a rival.
bool FreeSpace::has_rival(const Need& need) {
  constexpr uint64_t kLooksToTime = 16;  // the first few may all be slow
  constexpr Duration kContestLasts = 1s;
  const bool contested = looks_ > kLooksToTime && looked_at_ < contested_until_;
  if (rival_seen_ + (contested ? quick_trip_ / 2 : 0s) < need.since) return false;
  contested_until_ = looked_at_ + kContestLasts;
  return true;
}

}  // namespace tenure::worker
