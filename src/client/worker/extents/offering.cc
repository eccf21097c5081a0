#include "client/worker/extents/offering.h"

#include <algorithm>

#include "control/offers/chain.h"
#include "control/offers/request.h"

namespace tenure::worker {
namespace {

using offers::Offer;

// How many round trips an accept gives this slot's other calls to let go of an offer's blocks.
constexpr unsigned kMostWaits = 4;

// None of the entries is mine afterwards. Those that this slot owns are freed.
Task<> let_go(DeviceTenancy& tenancy, Entries entries) {
  Entries held;
  for (const TableEntry& entry : entries) {
    entry.word.owner() == tenancy.session.owner() ? held.push_back(entry)
                                                  : tenancy.session.set_mine(entry.block, false);
  }
  co_await give_back(tenancy, std::move(held));
}

// Marks the blocks as mine, which keeps out this slot's other calls and catches a block that is listed twice.
// A claim with stale candidates may be trying for one of them. That claim will miss, so the accept waits for
// it and does not pass over the offer.
Task<bool> make_mine(DeviceTenancy& tenancy, const Entries& entries) {
  DeviceSession& session = tenancy.session;
  const auto is_mine = [&session](const TableEntry& entry) { return session.is_mine(entry.block); };
  for (unsigned waits = 0; waits < kMostWaits && std::ranges::any_of(entries, is_mine); ++waits) {
    co_await session.reachable();
  }
  size_t marked = 0;
  while (marked < entries.size() && !is_mine(entries[marked]))
    session.set_mine(entries[marked++].block, true);
  if (marked == entries.size()) co_return true;
  while (marked > 0) session.set_mine(entries[--marked].block, false);
  co_return false;
}

// Wins the record, owns the words and marks the record accepted. `entries` are left with their words as last
// known.
Task<bool> commit_accept(DeviceSession& session, Offer& offer, Entries& entries,
                         const std::function<bool()>& wanted) {
  const Entries offered = entries;
  Entries owned = entries;
  for (TableEntry& entry : owned) entry.word = entry.word.passed_to(session.owner());
  const auto is_owned = [&](size_t index) { return entries[index].word == owned[index].word; };

  const OfferState ready = offer.state;
  const OfferState::Party me = session.owner().bits();
  const Cas taking = moving(session, offer, OfferStage::kTaken, me);
  const Offer taken = offer;
  const Cas closing = moving(session, offer, OfferStage::kAccepted, me);
  for (OfferState state = ready; state == taken.state || (state == ready && wanted());) {
    offers::Chain chain;
    if (state == ready) chain.push_back(taking);
    for (size_t index = 0; index < offered.size(); ++index) {
      if (!is_owned(index)) chain.push_back(passing(session, offered[index], session.owner()));
    }
    chain.push_back(closing);
    const offers::Stop stop = co_await run_chain(session, std::move(chain));
    if (stop.status == Status::kOk) {
      entries = std::move(owned);
      co_return true;
    }
    if (state == ready && stop.index == 0 && stop.status != Status::kBroken) co_return false;

    std::optional<offers::Snapshot> now = co_await look_again(session, offer.index, offered);
    if (!now) co_return false;
    entries = std::move(now->entries);
    state = now->state;
    if (state == taken.state && stop.status != Status::kBroken) {
      co_await end_record(session, taken);  // it lists a word that is not on offer
      break;
    }
  }
  co_return std::ranges::equal(entries, owned, {}, &TableEntry::word, &TableEntry::word);
}

}  // namespace

Task<Published> publish(DeviceTenancy& tenancy, Entries entries, Proposal proposal) {
  Task<Published> publishing = offers::publish(tenancy.session, entries, std::move(proposal));
  const Published outcome = co_await publishing;
  if (outcome == Published::kBeaten) co_await let_go(tenancy, entries);
  if (outcome == Published::kReady) {
    for (const TableEntry& entry : entries) tenancy.session.set_mine(entry.block, false);
  }
  co_return outcome;
}

Task<> withdraw_if_asked(DeviceSession& session, offers::Terms terms) {
  const Head head = session.identity().head;
  const auto requests = co_await offers::read_requests(session.claims(), session.layout(), head);
  const auto asks = [&](const offers::Request& request) {
    return request.wish == offers::Wish::kTag && request.tag.view() == terms.tag.view() &&
           request.concerns(session.identity().incarnation);
  };
  if (!requests || std::ranges::none_of(*requests, asks)) co_return;
  const std::optional<offers::Inbox> inbox =
      co_await offers::read_inbox(session.claims(), session.layout(), head);
  if (!inbox) co_return;
  for (const Offer& offer : inbox->offers) {
    const bool same = offer.terms.id.view() == terms.id.view() && offer.terms.deadline == terms.deadline;
    if (same && offer.state.stage() == OfferStage::kReady)
      co_await offers::withdraw(session.claims(), session.layout(), offer);
  }
}

void inherit_tags(Holding& joined, std::span<Holding* const> claims) {
  Origin inherited{.joined = true};
  uint32_t place = 0;
  for (const Holding* claim : claims) {
    uint32_t index = 0;
    const auto place_of = [&](size_t end) {
      while (index < end) place += claim->holds(index++) ? 1 : 0;
      return place;
    };
    if (claim->extras && claim->extras->origin) {
      for (const Origin::Part& part : claim->extras->origin->parts)
        inherited.parts.push_back({part.tag, place_of(part.first), place_of(part.end), part.listed});
    }
    place_of(claim->entries.size());
  }
  if (!inherited.parts.empty()) joined.need_extras().origin = std::make_shared<Origin>(std::move(inherited));
}

Task<Taken> take_offer(DeviceTenancy& tenancy, Offer& offer, std::function<bool()> wanted) {
  DeviceSession& session = tenancy.session;
  auto reading = offers::read_items(session.claims(), session.layout(), offer);
  Task<std::optional<BlockCount>> sizing;
  if (offer.terms.is_extent()) sizing = offers::read_added(session.claims(), session.layout(), offer);
  std::optional<std::vector<offers::Gap>> gaps =
      co_await offers::read_gaps(session.claims(), session.layout(), offer);
  const std::optional<std::vector<offers::Item>> items = co_await reading;
  std::optional<BlockCount> added = 0;
  if (offer.terms.is_extent()) added = co_await sizing;
  offer.added = added.value_or(0);
  const bool sound =
      added && items && gaps && !items->empty() && items->size() == offer.terms.count &&
      (gaps->empty() || !offer.terms.is_extent()) &&
      offer.terms.offeree == Owner::offeree(session.identity().head, session.identity().incarnation);
  if (!sound) co_return Taken{};

  Entries entries;
  for (const offers::Item& item : *items) entries.push_back({item.block, offer.word_of(item)});
  const bool mine = co_await make_mine(tenancy, entries);
  if (!mine) co_return Taken{};

  const bool taken = co_await commit_accept(session, offer, entries, wanted);
  if (!taken) {
    co_await let_go(tenancy, std::move(entries));
    co_return Taken{};
  }
  co_return Taken{std::move(entries), std::move(*gaps)};
}

}  // namespace tenure::worker
