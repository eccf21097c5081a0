// The connections that wait for a lane, and whose turn it is.
//
// The account that has lately had the least time goes next, so a light host is served ahead of a flood. But
// the one that has waited longest is passed over only a few times, and then has a turn of bounded length. So
// in a crowd a busy host does not bear the whole backlog. See journal/serving-hosts-in-turn.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "device/server/fair_queue.h"
#include "device/server/limits.h"

namespace tenure::server {

template <typename Client>
class Line {
 public:
  // An account's connections, oldest first. It lives as long as the line.
  struct Party {
    absl::InlinedVector<Client*, 4> waiting;
    FairQueue::Share share;
    bool has_place = false;
  };

  Party& party_of(Account account) { return parties_[account]; }
  bool empty() const { return places_.empty(); }

  void add(Party& party, Client& client) {
    party.waiting.push_back(&client);
    if (!std::exchange(party.has_place, true)) places_.push_back(&party);
  }

  // REQUIRES: it is not empty, and the last that was taken has been charged.
  Client& take() {
    const auto rank = [this](const Party* party) { return times_.rank(party->share); };
    taken_ = first_has_turn() ? 0 : std::ranges::min_element(places_, {}, rank) - places_.begin();
    auto& waiting = places_[taken_]->waiting;
    Client& client = *waiting.front();
    waiting.erase(waiting.begin());
    return client;
  }

  void charge(Duration cost) {
    Party& party = *places_[taken_];
    if (first_has_turn()) {
      turn_ += cost;
      if (turn_ < kLongestTurn && !party.waiting.empty()) return;
    } else {
      times_.charge(party.share, cost);
    }
    passes_ = taken_ == 0 ? 0 : passes_ + 1;
    turn_ = 0s;
    places_.erase(places_.begin() + taken_);
    party.has_place = !party.waiting.empty();
    if (party.has_place) places_.push_back(&party);
  }

 private:
  static constexpr unsigned kMostPasses = 16;
  static constexpr Duration kLongestTurn = 250us;  // enough for a packet from each of a host's workers

  bool first_has_turn() const { return passes_ == kMostPasses; }

  std::map<Account, Party> parties_;
  std::vector<Party*> places_;  // in the order that they came, or were last served
  FairQueue times_;
  ptrdiff_t taken_ = 0;
  unsigned passes_ = 0;  // over the first
  Duration turn_{};      // that it has had
};

}  // namespace tenure::server
