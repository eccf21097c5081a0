// The connections that wait for a lane, and whose turn it is. See journal/serving-hosts-in-turn.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "device/server/fair_queue.h"
#include "device/server/limits.h"

namespace tenure::server {

enum class Sharing : uint8_t {
  // The account that has lately had the least time goes next.
  kEqualTime,
  // Accounts go in the order that they came, each for a bounded time, so that a busy host waits no longer
  // than the rest. One that asks for far less than the first goes ahead of it, for up to half of the time.
  kInTurn,
};

template <typename Client>
class Line {
 public:
  // An account's connections, oldest first. It lives as long as the line.
  struct Party {
    absl::InlinedVector<Client*, 4> waiting;
    FairQueue::Share share;
    Duration weight{};  // what its last request took, less a part of its rest since
    Instant served{};
    bool has_place = false;
  };

  explicit Line(Sharing sharing) : sharing_(sharing) {}

  Party& party_of(Account account) { return parties_[account]; }
  bool empty() const { return places_.empty(); }

  // `since` is the earliest that its work can have come.
  void add(Party& party, Client& client, Instant since) {
    party.waiting.push_back(&client);
    if (std::exchange(party.has_place, true)) return;
    party.weight -= std::clamp<Duration>((since - party.served) / kRestPerWork, 0s, party.weight);
    places_.push_back(&party);
  }

  // REQUIRES: it is not empty, and the last that was taken has been charged.
  Client& take() {
    taken_ = choose();
    auto& waiting = places_[taken_]->waiting;
    Client& client = *waiting.front();
    waiting.erase(waiting.begin());
    return client;
  }

  void charge(Duration cost, Instant now) {
    Party& party = *places_[taken_];
    times_.charge(party.share, cost);
    party.weight = cost;
    party.served = now;
    const bool in_turn = taken_ == 0;
    lead_ = in_turn ? std::min(lead_ + cost, std::max(cost, kLeadSaved)) : lead_ - cost;
    if (in_turn) turn_ += cost;
    if (!party.waiting.empty() && (!in_turn || turn_ < kLongestTurn)) return;
    if (in_turn) turn_ = 0s;
    places_.erase(places_.begin() + taken_);
    party.has_place = !party.waiting.empty();
    if (party.has_place) places_.push_back(&party);
  }

 private:
  static constexpr Duration kLongestTurn = 250us;  // enough for a packet from each of a host's workers
  static constexpr Duration kLeadSaved = 100us;
  static constexpr int kRestPerWork = 8;

  ptrdiff_t choose() const {
    const auto least = [this](auto measure) {
      return std::ranges::min_element(places_, {}, measure) - places_.begin();
    };
    if (sharing_ == Sharing::kEqualTime)
      return least([this](const Party* party) { return times_.rank(party->share); });
    if (lead_ <= 0s || places_[0]->weight == 0s) return 0;
    const ptrdiff_t lightest = least(&Party::weight);
    return 2 * places_[lightest]->weight < places_[0]->weight ? lightest : 0;
  }

  const Sharing sharing_;
  std::map<Account, Party> parties_;
  std::vector<Party*> places_;
  FairQueue times_;
  ptrdiff_t taken_ = 0;
  Duration turn_{};  // that the first has had
  Duration lead_{};  // how long others may still go ahead of it
};

}  // namespace tenure::server
