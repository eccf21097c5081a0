// Takes back what offers leave behind when somebody dies, stalls or never comes.
// Managers run one for every head and agents one for their own; any number may run at once.
#pragma once

#include <map>
#include <set>

#include "control/offers/offer.h"
#include "control/pool/read.h"

namespace tenure::offers {

class OfferCleaner {
 public:
  OfferCleaner(Channel& channel, const Layout& layout) : channel_(channel), layout_(layout) {}

  // Never ends. With no head, it tends them all.
  Task<> run(std::optional<Head> only);
  // Rounds for one head then begin on the channel that `looks` gives, and as much sooner as `shorten` says.
  void look_with(std::function<Channel&()> looks, std::function<Duration(Duration)> shorten) {
    looks_ = std::move(looks);
    shorten_ = std::move(shorten);
  }
  // Rounds for all heads then go by a manager's polls, and pass over empty inboxes until `news` has kOffers.
  void follow(const control::Heads& poll, News& news) {
    poll_ = &poll;
    news_ = &news;
  }

 private:
  Task<> tend(Head head, bool thoroughly);
  Task<> end_if_spent(const Inbox& inbox, const Offer& offer);
  Task<bool> is_spent(const Inbox& inbox, const Offer& offer);
  Task<bool> may_be_at_work(const Offer& offer);
  Task<bool> may_be_live_slot(Owner party);
  Task<> free_orphans(Head head, Incarnation incarnation);

  struct Sighting {
    OfferState state;
    DeviceTime last{};
    Duration stuck{};
  };

  Channel& channel_;
  const Layout layout_;
  std::function<Channel&()> looks_ = [this]() -> Channel& { return channel_; };
  std::function<Duration(Duration)> shorten_ = std::identity();
  const control::Heads* poll_ = nullptr;
  News* news_ = nullptr;
  std::bitset<kMaxHeads> empty_;             // as last read, with no news since
  std::map<uint64_t, Sighting> unfinished_;  // by Offer::index
  std::set<Head> watched_;                   // in the next round too, though nothing may be on offer to them
  std::set<Head> may_have_orphans_;
  Duration until_next_{};
};

}  // namespace tenure::offers
