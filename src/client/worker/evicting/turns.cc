#include "client/worker/evicting/turns.h"

namespace tenure::worker {
namespace {

constexpr size_t kAlwaysAtOnce = 16;
constexpr BlockCount kPartAtOnce = 24;  // of the worker's blocks
constexpr Duration kLongestTurn = 1s;   // an `evict` may never return
constexpr Duration kLookAgain = 25ms;   // for turns that have ended unannounced
constexpr Status kNoObstacle = Status::kBroken;

}  // namespace

std::optional<Turns::Turn> Turns::take(Want want) {
  return line_.empty() && has_room() ? std::optional(give(std::move(want))) : std::nullopt;
}

Cancel Turns::await(Want want, Duration timeout, Done<Turn> done) {
  const auto call = std::make_shared<OpenCall<Turn>>(std::move(done));
  const Instant now = runtime_.now();
  call->limit(runtime_, now + timeout, kNoObstacle);
  if (line_.empty()) next_serving_ = runtime_.after(kLookAgain, [this] { serve_line(); });
  line_.push_back({std::move(want), now, call});
  return call;
}

void Turns::end(Turn turn) {
  if (turn < first_) return;
  strike(given_[turn - first_]);
  if (!line_.empty()) next_serving_ = runtime_.at(Runtime::kBeforeWaiting, [this] { serve_line(); });
}

void Turns::close() {
  for (const Waiter& waiter : std::exchange(line_, {})) waiter.call->answer(worker_closed());
}

bool Turns::has_room() {
  for (; !given_.empty(); given_.pop_front(), ++first_) {
    Given& oldest = given_.front();
    if (!oldest.want.insert.expired() && runtime_.now() < oldest.until) break;
    strike(oldest);
  }
  return inserts_ < kAlwaysAtOnce || blocks_ < share_.held() / kPartAtOnce;
}

Turns::Turn Turns::give(Want want) {
  ++inserts_;
  blocks_ += want.blocks;
  given_.push_back({std::move(want), runtime_.now() + kLongestTurn});
  return first_ + given_.size() - 1;
}

void Turns::strike(Given& given) {
  inserts_ -= given.want.blocks > 0 ? 1 : 0;
  blocks_ -= std::exchange(given.want, {}).blocks;
}

// In a backlog, every other turn goes to the newest, or none would be served in time.
void Turns::serve_line() {
  while (!line_.empty() && (line_.front().call->answered() || has_room())) {
    from_back_ = !from_back_ && runtime_.now() > line_.front().since + kLookAgain;
    const bool oldest = line_.front().call->answered() || !from_back_;
    Waiter next = std::move(oldest ? line_.front() : line_.back());
    oldest ? line_.pop_front() : line_.pop_back();
    if (!next.call->answered()) next.call->answer(give(std::move(next.want)));
  }
  if (!line_.empty()) next_serving_ = runtime_.after(kLookAgain, [this] { serve_line(); });
}

}  // namespace tenure::worker
