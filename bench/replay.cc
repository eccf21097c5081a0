// A prefix cache that serves a trace's requests, and evicts its least recently used ids.
#include <list>
#include <unordered_map>

#include "bench/load.h"

namespace tenure::bench {
namespace {

class Replay : public Load {
 public:
  Replay(const WorkerJob& job, Holdings& holdings)
      : requests_(job.workload.requests.at(0)),
        holdings_(holdings),
        blocks_(job.workload.kinds[0].min_blocks),
        capacity_(ids_per_worker(job.workload)) {
    size_t ids = 0;
    for (const TraceRequest& request : requests_) ids += request.ids.size();
    by_id_.reserve(std::min(ids, capacity_));
    holdings.listen(*this, std::min(ids, capacity_));
  }

  bool fill() override { return false; }

  Duration next_due() const override {
    return is_over() || blocked_ ? Duration::max() : from_seconds(requests_[next_].at);
  }

  void offer(Instant start, Duration time) override {
    blocked_ = false;
    for (size_t served = 0; served < kMostAtOnce && next_due() <= time; ++served) {
      const std::vector<uint64_t>& ids = requests_[next_].ids;
      const Duration due = next_due();
      if (position_ < ids.size()) blocked_ = !serve(ids[position_], start + due, time - due >= kLatest);
      if (!blocked_ && ++position_ >= ids.size()) finish_request();
    }
  }

  void skip_to(Duration time) override {
    while (!is_over() && from_seconds(requests_[next_].at) < time) finish_request();
  }
  bool is_over() const override { return next_ == requests_.size(); }

  void on_granted(ClaimId /*id*/, const Holdings::Wish& /*wish*/) override {}
  void on_denied(ClaimId id, const Holdings::Wish& /*wish*/, Outcome /*why*/) override {
    forget(std::ranges::find(recent_, id, &Cached::claim));
  }
  void on_lost(const std::function<bool(ClaimId)>& is_lost) override {
    for (auto cached = recent_.begin(); cached != recent_.end();) {
      cached = is_lost(cached->claim) ? forget(cached) : std::next(cached);
    }
  }

 private:
  struct Cached {
    uint64_t id;
    ClaimId claim;
  };
  using Place = std::list<Cached>::iterator;

  // False if it must wait for an answer, because all that it could evict is still being claimed.
  bool serve(uint64_t id, Instant due, bool too_late) {
    if (const auto hit = by_id_.find(id); hit != by_id_.end()) {
      recent_.splice(recent_.begin(), recent_, hit->second);
      if (holdings_.is_granted(hit->second->claim)) holdings_.check_stamp(hit->second->claim);
      return true;
    }
    if (too_late) {
      holdings_.miss(due, 0, true);
      return true;
    }
    if (recent_.size() >= capacity_) {
      const auto victim = std::prev(recent_.end());
      if (!holdings_.is_granted(victim->claim)) return false;
      holdings_.release(victim->claim, due, false);
      forget(victim);
    }
    recent_.push_front({id, holdings_.claim({.due = due, .blocks = blocks_, .stamped = true})});
    by_id_.emplace(id, recent_.begin());
    return true;
  }

  Place forget(Place cached) {
    by_id_.erase(cached->id);
    return recent_.erase(cached);
  }

  void finish_request() {
    ++next_;
    position_ = 0;
  }

  const std::vector<TraceRequest>& requests_;
  Holdings& holdings_;
  const uint32_t blocks_;
  const size_t capacity_;
  size_t next_ = 0;
  size_t position_ = 0;  // within that request
  bool blocked_ = false;
  std::list<Cached> recent_;  // the most recent first
  std::unordered_map<uint64_t, Place> by_id_;
};

}  // namespace

std::unique_ptr<Load> make_replay(const WorkerJob& job, Holdings& holdings) {
  return std::make_unique<Replay>(job, holdings);
}

}  // namespace tenure::bench
