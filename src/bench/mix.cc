// Bursts of claims and releases that keep each kind near its target.
#include <deque>
#include <numeric>

#include "bench/load.h"

namespace tenure::bench {
namespace {

constexpr size_t kFillDepth = 32;

class Mix : public Load {
 public:
  Mix(const Job& job, const Demand& demand, Holdings& holdings)
      : workload_(job.workload),
        demand_(demand),
        holdings_(holdings),
        head_(workload_.head_of(job.worker)),
        arrivals_(workload_, demand, job.worker),
        targets_(workload_, demand, job.worker),
        dice_(workload_.seed, Stream::kChoices, job.worker) {
    double most_claims = 0;
    for (size_t index = 0; index < workload_.kinds.size(); ++index) {
      const Kind& kind = workload_.kinds[index];
      shelves_.push_back({.calls_through = all_calls_ += kind.calls});
      most_claims += targets_.highest(index) / std::midpoint<double>(kind.min_blocks, kind.max_blocks);
    }
    holdings.listen(*this, static_cast<size_t>(most_claims * 1.02));
  }

  // The kinds take turns by how far each has got, as they would in a pool that grew under load.
  bool fill() override {
    while (holdings_.calls_under_way() < kFillDepth) {
      std::optional<size_t> next;
      for (size_t kind = 0; kind < shelves_.size(); ++kind) {
        if (!shelves_[kind].filled && (!next || progress(kind) < progress(*next))) next = kind;
      }
      if (!next) return false;
      const Holdings::Wish wish = draw_wish(*next, dice_, Instant());
      if (static_cast<double>(holdings_.holding(*next) + wish.blocks) > targets_.at(0s, 0, *next)) {
        shelves_[*next].filled = true;
      } else {
        holdings_.claim(wish);
      }
    }
    return true;
  }

  Duration next_due() const override { return std::min(arrivals_.due(), look_again_); }

  void offer(Instant start, Duration time) override {
    for (size_t sent = 0; arrivals_.due() <= time && sent < kMostAtOnce; arrivals_.advance()) {
      Dice dice = arrivals_.dice();
      const Duration due = arrivals_.due();
      if (time - due < kLatest && holdings_.calls_under_way() < kMostUnderWay) {
        call(start, due, dice);
        ++sent;
      } else {
        const size_t kind = draw_kind(dice);
        holdings_.miss(start + due, kind, dice.chance(0.5));
      }
    }
    look_again_ = Duration::max();
    if (time >= demand_.end()) return;
    const size_t index = demand_.second_at(time).phase;
    const Phase& phase = workload_.phases[index];
    // If all workers woke as each phase began, the calls due then would measure that crowd.
    const auto acts_unasked = [&](const Phase& each) {
      return each.rate == kClosedLoop || workload_.streams(each, head_);
    };
    size_t next = index + 1;
    while (next < workload_.phases.size() && !acts_unasked(workload_.phases[next])) ++next;
    look_again_ = demand_.start_of(next);
    if (workload_.streams(phase, head_)) holdings_.stream();
    if (phase.rate == kClosedLoop) keep_depth(start, time, phase.depth);
  }

  void skip_to(Duration time) override { arrivals_.skip_to(time); }
  bool is_over() const override { return next_due() == Duration::max(); }

  void on_granted(ClaimId id, size_t kind) override { shelves_[kind].claims.push_back(id); }
  void on_denied(ClaimId /*id*/, size_t kind, Outcome why) override {
    if (why != Outcome::kDone) shelves_[kind].filled = true;
  }
  void on_lost(const std::function<bool(ClaimId)>& is_lost) override {
    for (Shelf& shelf : shelves_) std::erase_if(shelf.claims, is_lost);
  }

 private:
  // One kind's state.
  struct Shelf {
    double calls_through = 0;    // the weights of this kind and those before it
    std::deque<ClaimId> claims;  // those that may be released, oldest first
    uint32_t burst_left = 0;
    bool claiming = false;
    bool filled = false;
  };

  double progress(size_t kind) const {
    return static_cast<double>(holdings_.holding(kind)) / (targets_.at(0s, 0, kind) + 1);
  }

  // Skipped releases leave it short of its depth. A worker that has nothing to do must not spin.
  void keep_depth(Instant start, Duration time, size_t depth) {
    for (size_t tries = 2 * depth + 16; tries > 0 && holdings_.calls_under_way() < depth; --tries) {
      call(start, time, dice_);
    }
    if (holdings_.calls_under_way() == 0) look_again_ = time + 1ms;
  }

  void call(Instant start, Duration due, Dice& dice) {
    const size_t kind = draw_kind(dice);
    const Holdings::Wish wish = draw_wish(kind, dice, start + due);
    Shelf& shelf = shelves_[kind];
    if (shelf.burst_left == 0) {
      const size_t phase = demand_.second_at(due).phase;
      shelf.burst_left = dice.between(1, workload_.phases[phase].burst);
      shelf.claiming = static_cast<double>(holdings_.holding(kind)) < targets_.at(due, phase, kind);
    }
    --shelf.burst_left;
    if (shelf.claiming) {
      holdings_.claim(wish);
    } else if (shelf.claims.empty()) {
      shelf.burst_left = 0;
    } else {
      holdings_.release(take(shelf.claims, workload_.kinds[kind].release, dice), wish.due, true);
    }
  }

  size_t draw_kind(Dice& dice) const {
    const double point = dice.unit() * all_calls_;
    size_t kind = 0;
    while (kind + 1 < shelves_.size() && shelves_[kind].calls_through <= point) ++kind;
    return kind;
  }

  Holdings::Wish draw_wish(size_t index, Dice& dice, Instant due) const {
    const Kind& kind = workload_.kinds[index];
    return {due, dice.between(kind.min_blocks, kind.max_blocks), static_cast<uint16_t>(index),
            dice.chance(kind.pinned), dice.chance(kind.touch_share)};
  }

  static ClaimId take(std::deque<ClaimId>& claims, Victim victim, Dice& dice) {
    if (victim == Victim::kRandom) std::swap(claims[dice.below(claims.size())], claims.back());
    const ClaimId id = victim == Victim::kOldest ? claims.front() : claims.back();
    victim == Victim::kOldest ? claims.pop_front() : claims.pop_back();
    return id;
  }

  const Workload& workload_;
  const Demand& demand_;
  Holdings& holdings_;
  const Head head_;
  Arrivals arrivals_;
  const Targets targets_;
  Dice dice_;  // for calls that no arrival brings
  std::vector<Shelf> shelves_;
  double all_calls_ = 0;
  Duration look_again_{};
};

}  // namespace

std::unique_ptr<Load> make_mix(const Job& job, const Demand& demand, Holdings& holdings) {
  return std::make_unique<Mix>(job, demand, holdings);
}

}  // namespace tenure::bench
