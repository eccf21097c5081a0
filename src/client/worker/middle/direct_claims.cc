#include "client/worker/middle/direct_claims.h"

namespace tenure::worker {

// It lives until its CASes are answered, and for as long as the Claimer works on its behalf.
class DirectClaims::Attempt final : public Cancellable, private DeviceSession::TableChange {
 public:
  Attempt(DirectClaims& owner, const ClaimOrder& order, Done<Handle> done)
      : owner_(owner), order_(order), call_(std::move(done)) {}

  void send(size_t device, Entries entries, Attempts::iterator place) {
    device_ = device;
    place_ = place;
    won_ = {owner_.router_.tenancy(device), std::move(entries)};
    call_.limit(owner_.runtime_, order_.deadline, session().obstacle());
    begin(session(), won_.entries, session().owner());
  }

  void cancel() override {
    call_.cancel();
    stop_search();
  }

  void try_elsewhere(size_t late_device) {
    if (device_ != late_device || searching_ || call_.answered()) return;
    searching_ = true;
    search_ = owner_.claimer_.carry_on(order_, [self = *place_](Result<WonBlocks> outcome) {
      if (!std::exchange(self->searching_, false)) return;
      // The device may only be busy, and may have the room that the others lack.
      if (outcome.ok() || self->session().claims().seems_down()) self->answer(std::move(outcome));
    });
  }

 private:
  DeviceSession& session() const { return won_.tenancy->session; }

  void stop_search() {
    searching_ = false;
    if (const auto search = search_.lock()) search->cancel();
  }

  void answer(Result<WonBlocks> outcome) {
    if (!call_.answered()) return call_.answer(owner_.conclude(order_, std::move(outcome)));
    if (!outcome.ok()) return;
    ReleaseQueue& releases = outcome.value().tenancy->releases;
    releases.release_later(outcome.value().entries);
    releases.send();
  }

  void finished(std::vector<Miss> misses) override {
    const std::shared_ptr<Attempt> self = std::move(*place_);
    owner_.in_flight_.erase(place_);
    stop_search();
    if (misses.empty() && !session().lost() && !owner_.closed_ && !call_.answered()) {
      const Instant now = session().claims().heard_at();
      return call_.answer(owner_.grant(order_, std::move(won_), now));
    }
    call_.lift_limit();
    std::optional<FirstPass> first;  // what a lost session won is the sweep's business
    if (!session().lost())
      first = {device_, std::move(won_.tenancy), std::move(won_.entries), std::move(misses)};
    search_ = owner_.claimer_.carry_on(
        order_, [self](Result<WonBlocks> outcome) { self->answer(std::move(outcome)); }, std::move(first));
    if (call_.answered()) stop_search();
  }

  DirectClaims& owner_;
  const ClaimOrder order_;
  OpenCall<Handle> call_;
  size_t device_ = 0;
  WonBlocks won_;  // once the device has said so
  Attempts::iterator place_;
  Cancel search_;
  bool searching_ = false;  // beside these CASes
};

Cancel DirectClaims::claim(const ClaimOrder& order, Done<Handle> done) {
  Entries entries;
  const std::optional<size_t> device = claimer_.take_candidates(order, entries);
  if (!device) {
    return claimer_.carry_on(order, [this, order, done = std::move(done)](Result<WonBlocks> outcome) mutable {
      done(conclude(order, std::move(outcome)));
    });
  }
  const auto place =
      in_flight_.insert(in_flight_.end(), make_recycled<Attempt>(*this, order, std::move(done)));
  (*place)->send(*device, std::move(entries), place);
  claimer_.sent(*device, order.began);
  return *place;
}

void DirectClaims::try_elsewhere(size_t device) {
  bool another_answers = false;
  for (size_t other = 0; other < router_.devices(); ++other) {
    another_answers |= other != device && router_.is_prompt(other);
  }
  if (!another_answers) return;
  for (const std::shared_ptr<Attempt>& attempt : in_flight_) attempt->try_elsewhere(device);
  claimer_.look_for_silence();
}

Handle DirectClaims::grant(const ClaimOrder& order, WonBlocks won, Instant now) {
  tally_.granted(now - order.began);
  return ledger_.add(std::move(won.tenancy), std::move(won.entries));
}

Result<Handle> DirectClaims::conclude(const ClaimOrder& order, Result<WonBlocks> outcome) {
  if (outcome.ok()) return grant(order, std::move(outcome.value()), runtime_.now());
  if (order.counts_refusal) tally_.failed(outcome.error());
  return outcome.error();
}

}  // namespace tenure::worker
