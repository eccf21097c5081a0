#include "control/offers/offer_cleaner.h"

#include <algorithm>
#include <cstddef>

#include "control/pool/table_scan.h"
#include "core/protocol/rest.h"

namespace tenure::offers {
namespace {

constexpr Duration kManagersRound = 250ms;
constexpr Duration kAgentsRound = 1s;
// Records that tie up no blocks can wait.
constexpr uint64_t kRoundsPerFullCheck = 16;
constexpr uint64_t kRoundsPerCheckAtRest = 1024;
// Each withdrawal takes several round trips, so over a slow link one at a time would fall behind.
constexpr size_t kHeadsAtOnce = 16;

}  // namespace

Task<> OfferCleaner::run(std::optional<Head> only) {
  const Duration round_time = only ? kAgentsRound : kManagersRound;
  until_next_ = round_time;
  if (only) co_await tend(*only, false);  // the last incarnation's records may fill the inbox
  for (uint64_t round = 1;; ++round) {
    co_await sleep(channel_.runtime(),
                   std::min(std::exchange(until_next_, round_time), shorten_(round_time)));
    const Head first = only.value_or(Head{});
    std::vector<HeadRecord> records;
    if (only) {
      const Reply own = co_await looks_().load(layout_.heads.at(raw(first)), sizeof(HeadRecord));
      records = read_all<HeadRecord>(own.payload);
    } else if (poll_ != nullptr) {
      records = poll_->records;
    } else {
      control::Heads heads = co_await control::read_heads(channel_, layout_);
      records = std::move(heads.records);
    }
    if (news_ == nullptr || news_->take(Topic::kOffers)) empty_.reset();
    std::vector<Task<>> tending;
    for (uint64_t index = 0; index < records.size(); ++index) {
      const uint64_t rounds = rest_of(records[index]) > 0s ? kRoundsPerCheckAtRest : kRoundsPerFullCheck;
      const bool full_check = (round + index) % rounds == 0 && !empty_[index];
      if (watched_.erase(first + index) > 0 || full_check || records[index].offered > 0)
        tending.push_back(tend(first + index, full_check));
      if (tending.size() < kHeadsAtOnce && index + 1 < records.size()) continue;
      for (Task<>& task : tending) co_await task;
      tending.clear();
    }
  }
}

Task<> OfferCleaner::tend(Head head, bool thoroughly) {
  const std::optional<Inbox> inbox = co_await read_inbox(channel_, layout_, head);
  if (!inbox) co_return;
  empty_[raw(head)] = inbox->offers.empty();
  BlockCount listed = 0;
  std::vector<Task<>> ending;
  bool any_stuck = false;
  for (const Offer& offer : inbox->offers) {
    const auto sighting = unfinished_.find(offer.index);
    any_stuck |= sighting != unfinished_.end() && sighting->second.state == offer.state &&
                 sighting->second.stuck >= kStepLimit;
    if (offer.is_open()) listed += offer.terms.count;
    ending.push_back(end_if_spent(*inbox, offer));
  }
  for (Task<>& task : ending) co_await task;
  if (thoroughly && inbox->is_crowded()) co_await make_room_in_inbox(channel_, layout_, head);
  // The count and the records are read at different moments, so the table is scanned only if they disagree
  // twice. A record that is stuck may list words that are not offered, and so hide as many orphans.
  const bool may_hide = thoroughly && any_stuck && inbox->head.offered > 0;
  if (inbox->head.offered <= listed && !may_hide) {
    may_have_orphans_.erase(head);
  } else if (may_hide || !may_have_orphans_.insert(head).second) {
    may_have_orphans_.erase(head);
    co_await free_orphans(head, inbox->head.tenancy.number());
  }
}

Task<> OfferCleaner::end_if_spent(const Inbox& inbox, const Offer& offer) {
  const bool spent = co_await is_spent(inbox, offer);
  const bool expired = offer.is_open() && offer.state.stage() != OfferStage::kWriting &&
                       inbox.is_for_live_head(offer) && inbox.now >= offer.terms.deadline;
  if (spent) co_await withdraw(channel_, layout_, offer, expired);
}

Task<bool> OfferCleaner::is_spent(const Inbox& inbox, const Offer& offer) {
  const OfferStage stage = offer.state.stage();
  if (stage == OfferStage::kWriting || stage == OfferStage::kTaken) {
    Sighting& sighting = unfinished_[offer.index];
    if (sighting.state != offer.state) sighting = {offer.state, inbox.now};
    // A stall of the device counts as one round, since it held up the offer's parties as well.
    sighting.stuck += std::min(inbox.now - std::exchange(sighting.last, inbox.now), kAgentsRound);
    watched_.insert(static_cast<Head>(offer.index / kOffersPerHead));
    if (offer.state.is_abandoned()) co_return true;
    if (sighting.stuck < kStepLimit) {
      const Owner party = Owner::from_bits(offer.state.party());
      if (party.state() != BlockState::kOwned) co_return false;  // a manager has no slot to show its end
      co_return !co_await may_be_live_slot(party);
    }
    if (!inbox.is_for_live_head(offer) || inbox.now >= offer.terms.deadline) co_return true;
    const bool at_work = co_await may_be_at_work(offer);
    co_return !at_work;
  }
  if (!inbox.is_for_live_head(offer)) co_return true;
  if (inbox.now < offer.terms.deadline) {
    if (offer.is_open()) until_next_ = std::min(until_next_, offer.terms.deadline - inbox.now);
    co_return false;
  }
  if (offer.is_open()) co_return true;
  const std::optional<BlockCount> held = co_await count_held(channel_, layout_, offer);
  co_return held == 0U;
}

// A record names a slot, which another worker may have by now if 0.5.0 left the record. But a slot is swept
// before it is used again, so the words show it: an offerer owns the last word until it has offered them all,
// and an acceptor owns the first from when it has taken any.
Task<bool> OfferCleaner::may_be_at_work(const Offer& offer) {
  const Owner party = Owner::from_bits(offer.state.party());
  const bool live = co_await may_be_live_slot(party);
  if (!live) co_return false;
  const uint32_t place = offer.state.stage() == OfferStage::kWriting ? offer.terms.count - 1 : 0;
  const Reply listed = co_await channel_.load(
      layout_.offer_bodies.at(offer.index) + sizeof(Terms) + place * sizeof(Item), sizeof(Item));
  if (!listed.ok()) co_return true;
  const auto item = read_as<Item>(listed.payload);
  if (raw(item.block) >= layout_.blocks) co_return false;
  const Reply read = co_await channel_.load(layout_.table.at(raw(item.block)), sizeof(Word));
  if (!read.ok()) co_return true;
  const Word word = read_as<Word>(read.payload);
  const Word offered = offer.word_of(item);
  // A block that is put back is renewed before it is offered.
  const bool is_its_own = word == offered.passed_to(party) || word.passed_to(offered.owner()) == offered ||
                          word.passed_to(party).passed_to(offered.owner()) == offered;
  co_return word == offered || (word.owner() == party && is_its_own);
}

Task<bool> OfferCleaner::may_be_live_slot(Owner party) {
  if (party.state() != BlockState::kOwned) co_return false;
  std::vector<Range> ranges;
  ranges.push_back({layout_.heads.at(raw(party.head())), sizeof(Tenancy<Incarnation>)});
  ranges.push_back(
      {layout_.slots.at(Layout::slot_index(party.head(), party.slot())), sizeof(Tenancy<Epoch>)});
  const Reply reply = co_await channel_.load(ranges);
  if (!reply.ok()) co_return true;
  const auto host = read_as<Tenancy<Incarnation>>(reply.payload);
  co_return host.is_live() && party.names(party.head(), host.number()) &&
      read_as<Tenancy<Epoch>>(reply.payload, 1).is_live();
}

Task<> OfferCleaner::free_orphans(Head head, Incarnation incarnation) {
  std::map<Block, Word> orphans;
  const control::StretchVisitor collect = [&](const control::TableStretch& words) {
    for (size_t index = 0; index < words.size(); ++index) {
      if (words[index].owner() == Owner::offeree(head, incarnation))
        orphans.emplace(words.first + index, words[index]);
    }
  };
  const Status scanned = co_await control::scan_table(channel_, layout_, collect);
  if (scanned != Status::kOk) co_return;
  co_await free_unlisted(channel_, layout_, head, std::move(orphans));
}

}  // namespace tenure::offers
