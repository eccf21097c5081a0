// Bursts of claims and releases that keep each kind near its target.
#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "bench/load.h"

namespace tenure::bench {
namespace {

constexpr size_t kFillDepth = 32;
constexpr uint32_t kInsertsPerCheck = 8;
constexpr size_t kHotClaims = 4;   // of each worker and kind
constexpr double kHotShare = 0.8;  // of the reads
// A read that was sent with less of its time left would fail through no fault of the target's.
constexpr Duration kLongestReadWait = kGoodWithin / 2;

class Mix : public Load {
 public:
  Mix(const WorkerJob& job, const Demand& demand, Holdings& holdings)
      : workload_(job.workload),
        demand_(demand),
        holdings_(holdings),
        worker_(job.worker),
        pretends_(job.pretends()),
        head_(workload_.head_of(job.worker)),
        arrivals_(workload_, demand, job.worker),
        targets_(workload_, demand, job.worker),
        random_(workload_.seed, Stream::kChoices, job.worker) {
    double most_claims = 0;
    for (size_t index = 0; index < workload_.kinds.size(); ++index) {
      const Kind& kind = workload_.kinds[index];
      kinds_.push_back({.calls_through = all_calls_ += workload_.uses(head_, kind) ? kind.calls : 0});
      const double middle = std::midpoint<double>(kind.min_blocks, kind.max_blocks);
      most_claims += targets_.highest(index) / (kind.median_blocks > 0 ? kind.median_blocks : middle);
    }
    holdings.listen(*this, static_cast<size_t>(most_claims * 1.02));
  }

  // The kinds take turns by how far each has got, as they would in a pool that grew under load.
  bool fill() override {
    while (holdings_.work_under_way() < kFillDepth) {
      std::optional<size_t> next;
      for (size_t kind = 0; kind < kinds_.size(); ++kind) {
        if (!kinds_[kind].filled && (!next || progress(kind) < progress(*next))) next = kind;
      }
      if (!next) return false;
      const Holdings::Wish wish = draw_wish(*next, random_, Instant());
      if (static_cast<double>(holdings_.holding(*next) + wish.blocks) > targets_.at(0s, 0, *next)) {
        kinds_[*next].filled = true;
      } else {
        holdings_.claim(wish);
      }
    }
    return true;
  }

  Duration next_due() const override { return std::min(arrivals_.due(), look_again_); }

  void offer(Instant start, Duration time) override {
    running_ = time < demand_.end();
    for (size_t sent = 0; arrivals_.due() <= time && sent < kMostAtOnce; arrivals_.advance()) {
      Random random = arrivals_.random();
      const Duration due = arrivals_.due();
      if (time - due < kLatest && holdings_.work_under_way() < kMostUnderWay) {
        call(start, due, random);
        ++sent;
      } else {
        const size_t kind = draw_kind(random);
        holdings_.miss(start + due, kind, random.chance(0.5));
      }
    }
    look_again_ = Duration::max();
    if (!running_) return;
    const size_t index = demand_.second_at(time).phase;
    const Phase& phase = workload_.phases[index];
    // If all workers woke as each phase began, the calls due then would measure that crowd.
    const auto acts_unasked = [&](const Phase& each) {
      return workload_.rate_of(each, head_) == kClosedLoop || workload_.streams(each, head_);
    };
    size_t next = index + 1;
    while (next < workload_.phases.size() && !acts_unasked(workload_.phases[next])) ++next;
    look_again_ = demand_.start_of(next);
    if (workload_.streams(phase, head_)) holdings_.stream();
    if (workload_.rate_of(phase, head_) == kClosedLoop) return keep_depth(start, time, phase.depth);
    while (!reads_.empty() && read_next(reads_.front().due)) continue;
  }

  void skip_to(Duration time) override {
    arrivals_.skip_to(time);
    reads_.clear();
  }
  bool is_over() const override { return next_due() == Duration::max(); }

  void on_granted(ClaimId id, const Holdings::Wish& wish) override {
    if (retrying_ == id) retrying_.reset();
    std::deque<ClaimId>& claims = kinds_[wish.kind].claims;
    (wish.pinned ? kinds_[wish.kind].pinned : claims).push_back(id);
    // An eviction cannot wait for a read, so other claims are checked, in the packets of the new ones'
    // writes.
    const Kind& kind = workload_.kinds[wish.kind];
    if (!running_ || !kind.replaces() || !kind.read_back || !wish.stamped || claims.empty()) return;
    if (random_.below(kInsertsPerCheck) != 0) return;
    const ClaimId other = claims[random_.below(claims.size())];
    if (holdings_.share_device(id, other)) holdings_.check_stamp(other);
  }

  // A claim that is passed over gets another round.
  std::optional<ClaimId> pick_victim(size_t kind, absl::FunctionRef<bool(ClaimId)> suits) override {
    std::deque<ClaimId>& claims = kinds_[kind].claims;
    const Victim order = workload_.kinds[kind].release;
    for (size_t left = claims.size(); left > 0; --left) {
      const ClaimId id = take(claims, order, random_);
      if (suits(id)) return id;
      order == Victim::kNewest ? claims.push_front(id) : claims.push_back(id);
    }
    return std::nullopt;
  }

  void on_denied(ClaimId id, const Holdings::Wish& wish, Outcome why) override {
    if (retrying_ == id) retrying_.reset();
    if (why != Outcome::kDone) kinds_[wish.kind].filled = true;
    if (why != Outcome::kRefused || !running_) return;
    const WhenRefused next = workload_.kinds[wish.kind].when_refused;
    if (next == WhenRefused::kEvict && !kinds_[wish.kind].claims.empty()) {
      evictions_[release_next(wish.kind, now(), random_)] = wish;
    } else if (next == WhenRefused::kRetry && !retrying_) {
      Holdings::Wish again = wish;
      again.due = now();
      retrying_ = holdings_.claim(again);
    }
  }

  void on_released(ClaimId id) override {
    const auto eviction = evictions_.extract(id);
    if (!eviction) return;
    Holdings::Wish again = eviction.mapped();
    again.due = now();
    again.earlier += again.due - eviction.mapped().due;
    holdings_.claim(again);
  }

  void on_request(const BlocksWanted& request) override {
    if (!running_) return;
    const std::set<ClaimId> named(request.claims.begin(), request.claims.end());
    BlockCount given = 0;
    for (size_t kind = 0; kind < kinds_.size(); ++kind) {
      if (!workload_.kinds[kind].answers_requests) continue;
      if (!named.empty()) release_named(kind, named);
      while (named.empty() && given < request.amount && !kinds_[kind].claims.empty()) {
        given += holdings_.size_of(release_next(kind, now(), random_));
      }
    }
  }

  void on_lost(const std::function<bool(ClaimId)>& is_lost) override {
    for (KindState& state : kinds_) {
      std::erase_if(state.claims, is_lost);
      std::erase_if(state.pinned, is_lost);
    }
  }

 private:
  struct KindState {
    double calls_through = 0;    // the weights of this kind and those before it
    std::deque<ClaimId> claims;  // those that may be released, oldest first
    std::deque<ClaimId> pinned;
    std::array<std::optional<ClaimId>, kHotClaims> hot;
    uint32_t burst_left = 0;
    bool claiming = false;
    bool filled = false;
  };

  // What is left of one insert's reads.
  struct Reads {
    Instant due;
    size_t kind = 0;
    uint32_t left = 0;
    std::optional<ClaimId> next;  // kept while it waits for a buffer, or small claims would be favoured
  };

  double progress(size_t kind) const {
    return static_cast<double>(holdings_.holding(kind)) / (targets_.at(0s, 0, kind) + 1);
  }

  // Skipped releases leave it short of its depth. A worker that has nothing to do must not spin.
  void keep_depth(Instant start, Duration time, size_t depth) {
    for (size_t tries = 2 * depth + 16; tries > 0 && holdings_.work_under_way() < depth; --tries) {
      if (reads_.empty()) {
        call(start, time, random_);
      } else if (!read_next(start + time)) {
        break;
      }
    }
    if (holdings_.work_under_way() == 0) look_again_ = time + 1ms;
  }

  // Sends or skips one read. False if it must wait for a buffer.
  bool read_next(Instant due) {
    Reads& reads = reads_.front();
    if (now() - due > kLongestReadWait) {
      reads.next.reset();
    } else if (!reads.next || !holdings_.is_readable(*reads.next, reads.kind)) {
      reads.next = draw_read(reads.kind);
    }
    if (!reads.next) {
      holdings_.skip_read(due);
    } else if (!holdings_.read(*reads.next, due)) {
      return false;
    }
    reads.next.reset();
    if (--reads.left == 0) reads_.pop_front();
    return true;
  }

  // A claim stays hot until it goes.
  std::optional<ClaimId> draw_read(size_t kind) {
    if (!random_.chance(kHotShare)) return draw_readable(kind);
    std::optional<ClaimId>& hot = kinds_[kind].hot.at(random_.below(kHotClaims));
    if (!hot || !holdings_.is_readable(*hot, kind)) hot = draw_readable(kind);
    return hot;
  }

  std::optional<ClaimId> draw_readable(size_t kind) {
    const KindState& state = kinds_[kind];
    const size_t count = state.claims.size() + state.pinned.size();
    for (size_t left = count, at = random_.below(count); left > 0; --left, at = (at + 1) % count) {
      const ClaimId id = at < state.claims.size() ? state.claims[at] : state.pinned[at - state.claims.size()];
      if (holdings_.is_readable(id, kind)) return id;
    }
    return std::nullopt;
  }

  void call(Instant start, Duration due, Random& random) {
    const size_t kind = draw_kind(random);
    const Holdings::Wish wish = draw_wish(kind, random, start + due);
    KindState& state = kinds_[kind];
    if (state.burst_left == 0) {
      const size_t phase = demand_.second_at(due).phase;
      state.burst_left = random.between(1, workload_.phases[phase].burst);
      // Inserts that wait in a full pool will only replace others, so a backlog must not empty the cache.
      const bool replaces = workload_.kinds[kind].replaces() && workload_.phases[phase].fill > 1;
      const BlockCount held = replaces ? holdings_.granted(kind) : holdings_.holding(kind);
      state.claiming = static_cast<double>(held) < targets_.at(due, phase, kind);
    }
    --state.burst_left;
    if (state.claiming) {
      // A target that is never full must still cost the generator its evictions.
      if (pretends_ && workload_.kinds[kind].replaces()) {
        const double part = part_of_pool(workload_, demand_, demand_.second_at(due).phase, worker_);
        holdings_.evict_down_to(std::llround(part), kind);
      }
      holdings_.claim(wish);
      if (const uint32_t reads = workload_.kinds[kind].reads; reads > 0)
        reads_.push_back({wish.due, kind, reads});
    } else if (state.claims.empty()) {
      state.burst_left = 0;
    } else {
      release_next(kind, wish.due, random);
    }
  }

  ClaimId release_next(size_t kind, Instant due, Random& random) {
    const ClaimId id = take(kinds_[kind].claims, workload_.kinds[kind].release, random);
    holdings_.release(id, due, workload_.kinds[kind].read_back);
    return id;
  }

  void release_named(size_t kind, const std::set<ClaimId>& named) {
    std::vector<ClaimId> leaving;  // a release may run an eviction, which changes the list
    std::erase_if(kinds_[kind].claims, [&](ClaimId id) {
      if (named.contains(id)) leaving.push_back(id);
      return named.contains(id);
    });
    for (const ClaimId id : leaving) holdings_.release(id, now(), workload_.kinds[kind].read_back);
  }

  size_t draw_kind(Random& random) const {
    const double point = random.unit() * all_calls_;
    size_t kind = 0;
    while (kind + 1 < kinds_.size() && kinds_[kind].calls_through <= point) ++kind;
    return kind;
  }

  Holdings::Wish draw_wish(size_t index, Random& random, Instant due) const {
    const Kind& kind = workload_.kinds[index];
    return {due, draw_size(kind, random), static_cast<uint16_t>(index), random.chance(kind.pinned),
            random.chance(kind.touch_share)};
  }

  static ClaimId take(std::deque<ClaimId>& claims, Victim victim, Random& random) {
    if (victim == Victim::kRandom) std::swap(claims[random.below(claims.size())], claims.back());
    const ClaimId id = victim == Victim::kOldest ? claims.front() : claims.back();
    victim == Victim::kOldest ? claims.pop_front() : claims.pop_back();
    return id;
  }

  const Workload& workload_;
  const Demand& demand_;
  Holdings& holdings_;
  const uint32_t worker_;
  const bool pretends_;
  const Head head_;
  Arrivals arrivals_;
  const Targets targets_;
  Random random_;  // for calls that no arrival brings
  std::vector<KindState> kinds_;
  std::deque<Reads> reads_;  // oldest first
  double all_calls_ = 0;
  Duration look_again_{};
  bool running_ = false;                         // the phases have begun and not ended
  std::optional<ClaimId> retrying_;              // one at a time, as a caller in a loop would
  std::map<ClaimId, Holdings::Wish> evictions_;  // releases under way, and the claim that follows each
};

}  // namespace

std::unique_ptr<Load> make_mix(const WorkerJob& job, const Demand& demand, Holdings& holdings) {
  return std::make_unique<Mix>(job, demand, holdings);
}

}  // namespace tenure::bench
