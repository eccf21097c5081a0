#include "control/offers/publishing.h"

#include <algorithm>

#include "control/offers/chain.h"

namespace tenure::offers {
namespace {

// An accept that has just returned may have yet to end its record, so a full inbox with such a one is read
// again.
constexpr unsigned kMostLooks = 5;
constexpr Duration kLookAgain = 10ms;

// Whether this call has moved the record to that stage. To reach `writing` it ends a record that is in use,
// in the same request, so that no rival has time to take it.
Task<bool> advance(TableSession& session, Offer& offer, OfferStage stage, OfferState::Party party) {
  std::vector<Cas> steps;
  if (stage == OfferStage::kWriting && offer.state.stage() != OfferStage::kUnused)
    steps.push_back(moving(session, offer, OfferStage::kUnused, 0));
  steps.push_back(moving(session, offer, stage, party));
  const std::optional<Reply> reply = co_await session.ask(Op::kCas, copy_of(bytes_of_all(steps)));
  if (!reply || !reply->ok()) co_return false;
  co_return std::ranges::all_of(read_all<Miss>(reply->payload), [&](const Miss& miss) {
    return miss.index + 1 < steps.size() || miss.seen == steps.back().desired;
  });
}

bool is_being_delivered(const Offer& offer) { return !offer.is_open() && !offer.terms.is_extent(); }

// Two calls of one slot would send the same CASes to a record, and each could mistake the other's win for its
// own. So a call has its record in hand from before its first CAS until it has done with it.
class InHand {
 public:
  explicit InHand(TableSession& session) : all_(session.offers_in_hand()) {}
  InHand(const InHand&) = delete;
  ~InHand() { all_.erase(index_); }

  // Lets go of its record, and takes another unless other calls have them all.
  std::optional<Offer> pick(std::vector<Offer> unused, uint64_t random) {
    all_.erase(std::exchange(index_, kNone));
    std::erase_if(unused, [this](const Offer& offer) { return all_.contains(offer.index); });
    if (unused.empty()) return std::nullopt;
    // It picks among the first few, so that few bodies ever need backing memory.
    const Offer& picked = unused[random % std::min<size_t>(unused.size(), 8)];
    all_.insert(index_ = picked.index);
    return picked;
  }

 private:
  static constexpr uint64_t kNone = UINT64_MAX;
  std::set<uint64_t>& all_;
  uint64_t index_ = kNone;
};

Task<std::optional<Reply>> store_in_body(TableSession& session, const Offer& offer, uint64_t offset,
                                         Bytes bytes) {
  const Range range{session.layout().offer_bodies.at(offer.index) + offset, bytes.size(),
                    Word(offer.state.bits())};
  bytes.insert(bytes.begin(), bytes_of(range).begin(), bytes_of(range).end());
  return session.ask(Op::kStore, std::move(bytes));
}

// Wins a record in the receiver's inbox, and stores the offer in it. It is kReady once both are done.
Task<Published> write_record(TableSession& session, std::vector<Item> items, const Proposal& proposal,
                             OfferState::Party party, InHand& in_hand, Offer& offer) {
  for (unsigned looks = 0;;) {
    std::optional<Inbox> inbox =
        co_await read_inbox(session.claims(), session.layout(), proposal.to, looks > 0);
    if (!proposal.wanted()) co_return Published::kCalledOff;
    if (!inbox) {
      const Reply reply = co_await session.claims().load(session.layout().header.start, sizeof(uint64_t));
      if (session.should_retry(reply.status, reply.cause) || (reply.ok() && !session.lost())) continue;
      co_return Published::kLost;
    }
    if (!inbox->head.tenancy.is_live()) co_return Published::kNoReceiver;
    if (proposal.deadline && inbox->now >= *proposal.deadline) co_return Published::kCalledOff;
    const auto is_replaced = [&old = proposal.replaces](const Offer& each) {
      return old && each.index == old->index && each.state == old->state;
    };
    const bool is_own = session.identity().role == Role::kWorker && session.identity().head == proposal.to;
    if (!is_own || proposal.deadline) {  // one that has been on offer before is no keeper's
      std::erase_if(inbox->unused,
                    [](const Offer& each) { return each.index % kOffersPerHead >= kOffersOfOthers; });
    }
    if (inbox->unused.empty())
      std::ranges::copy_if(inbox->offers, std::back_inserter(inbox->unused), is_replaced);
    if (inbox->unused.empty()) {
      if (++looks > kMostLooks || std::ranges::none_of(inbox->offers, is_being_delivered))
        co_return Published::kInboxFull;
      if (looks > 1) co_await sleep(session.runtime(), kLookAgain);
      continue;
    }
    const std::optional<Offer> picked = in_hand.pick(inbox->unused, session.runtime().random());
    if (!picked) continue;

    offer = *picked;
    const bool won = co_await advance(session, offer, OfferStage::kWriting, party);
    if (!won) continue;

    offer.terms = {offer.state.serial(),
                   proposal.deadline.value_or(inbox->now + proposal.lifetime),
                   Owner::offeree(proposal.to, inbox->head.tenancy.number()),
                   static_cast<uint32_t>(items.size()),
                   proposal.id,
                   proposal.tag};
    Bytes body = copy_of(bytes_of(offer.terms));
    append(body, bytes_of_all(items));
    append(body, bytes_of(uint64_t{proposal.gaps.size()}));
    append(body, bytes_of_all(proposal.gaps));
    append(body, bytes_of(proposal.replaces ? proposal.replaces->added : BlockCount{0}));
    const std::optional<Reply> stored = co_await store_in_body(session, offer, 0, std::move(body));
    if (!stored) co_return Published::kLost;
    // An OfferCleaner that has seen the record without terms for kStepLimit may be about to end it.
    if (stored->ok() && stored->now - inbox->now < kStepLimit) co_return Published::kReady;
    co_await end_record(session, offer);
    if (stored->status == Status::kNoMemory) co_return Published::kNoMemory;
  }
}

// Whether a record that was `writing` has become ready, and is still in that use.
bool went_on(OfferState writing, OfferState now) {
  return now != writing && now.stage() != OfferStage::kUnused && use_of(now) == use_of(writing);
}

// Why the device refused a chain's word.
Published refusal(Status status) {
  return status == Status::kQuota ? Published::kQuota : Published::kNoReceiver;
}

// Offers a giver's words and marks the record ready. `entries` are left with their words as last known.
Task<Published> commit_give(TableSession& session, Entries& entries, Offer offer, bool blanks) {
  const Owner to = offer.terms.offeree;
  // A step for each CAS. A block's two are adjacent, so the device lets no stray store come between them.
  Entries before;
  for (const TableEntry& entry : entries) {
    before.push_back(entry);
    if (blanks) before.push_back({entry.block, entry.word.passed_to(session.owner())});
  }
  const auto owner_after = [&](size_t step) { return blanks && step % 2 == 0 ? session.owner() : to; };
  size_t done = 0;
  bool begun = false;
  const auto step_done = [&] {
    begun = true;
    entries[blanks ? done / 2 : done].word = before[done].word.passed_to(owner_after(done));
    ++done;
  };
  const Cas readying = offer.moved_to(session.layout(), OfferStage::kReady, offer.state.party());
  for (;;) {
    Chain chain;
    for (size_t step = done; step < before.size(); ++step)
      chain.push_back(passing(session, before[step], owner_after(step)));
    chain.push_back(readying);
    const Stop stop = co_await run_chain(session, std::move(chain));
    for (size_t won = std::min(stop.index, before.size() - done); won > 0; --won) step_done();
    if (stop.status == Status::kOk) co_return Published::kReady;
    if (stop.status == Status::kMismatch) co_return Published::kBeaten;
    // The device pledges room for all of the words with the first. Only the end of the receiver or of the
    // record can refuse a later one.
    if (stop.status != Status::kBroken) co_return begun ? Published::kBeaten : refusal(stop.status);

    const std::optional<Snapshot> now = co_await look_again(session, offer.index, before);
    if (!now) co_return Published::kLost;
    // Only a giver can change its own word.
    while (done < before.size() && now->entries[done].word != before[done].word) step_done();
    if (now->state == offer.state && blanks && done % 2 == 1) {
      // The device was killed between a block's two steps, so a store may have come since. It takes both
      // again.
      TableEntry& offering = before[done];
      before[--done] = offering;
      offering.word = offering.word.passed_to(session.owner());
      const Item item{offering.block, offering.word.passed_to(to).generation()};
      const std::optional<Reply> stored = co_await store_in_body(
          session, offer, sizeof(Terms) + done / 2 * sizeof item, copy_of(bytes_of(item)));
      if (!stored || !stored->ok()) co_return Published::kBeaten;
    }
    if (now->state == offer.state) continue;

    // A record that is in use again, or long over, was ready only if all of the words have passed.
    const bool was_ready = steps_since(offer.state.serial(), now->state) > 1 && done == before.size();
    if (went_on(offer.state, now->state) || was_ready) {
      while (done < before.size()) step_done();
      co_return Published::kReady;
    }
    co_return begun ? Published::kBeaten : Published::kCalledOff;
  }
}

// The same for a manager's free words. Two managers that offer a block to one head write the same word, and
// an unanswered chain may yet arrive, so no word shows whose work it is. A manager therefore sends its chain
// once. If that does not succeed it ends the record, and the record alone says which came first.
Task<Published> commit_add(TableSession& session, Entries entries, Offer offer) {
  const Owner to = offer.terms.offeree;
  Chain chain;
  for (const TableEntry& entry : entries) chain.push_back(passing(session, entry, to));
  chain.push_back(offer.moved_to(session.layout(), OfferStage::kReady, offer.state.party()));
  const Stop stop = co_await run_chain(session, std::move(chain));
  if (stop.status == Status::kOk) co_return Published::kReady;

  Offer ending = offer;
  const bool never_ready = co_await advance(session, ending, OfferStage::kUnused, 0);
  const std::optional<Snapshot> now = co_await look_again(session, offer.index, entries);
  if (!now) co_return Published::kLost;
  if (stop.status == Status::kBroken && !never_ready) {
    if (went_on(offer.state, now->state)) co_return Published::kReady;
    // A word that has moved on shows nothing, but one that has not shows that the chain stopped.
    const bool all_moved =
        std::ranges::equal(entries, now->entries, std::not_equal_to(), &TableEntry::word, &TableEntry::word);
    if (all_moved) co_return Published::kUnknown;
  }
  std::map<Block, Word> passed;
  for (const TableEntry& entry : now->entries) {
    if (entry.word.owner() == to) passed.emplace(entry.block, entry.word);
  }
  co_await free_unlisted(session.claims(), session.layout(), to.head(), std::move(passed));
  const bool refused = stop.status != Status::kBroken && stop.status != Status::kMismatch;
  co_return refused ? refusal(stop.status) : Published::kBeaten;
}

}  // namespace

std::string_view explain(Published outcome) {
  switch (outcome) {
    case Published::kReady:
      return "it is offered";
    case Published::kNoReceiver:
      return "the receiving host is not attached";
    case Published::kInboxFull:
      static_assert(kOffersOfOthers == 248);
      return "the receiving host has 248 offers and extents on that device already";
    case Published::kQuota:
      return "the receiving host is at its quota";
    case Published::kNoMemory:
      return explain(Status::kNoMemory);
    case Published::kUnknown:
      return "the device's answer was lost, and the offer has ended since: the host may have had the extent";
    case Published::kLost:
      return explain(Status::kBroken);
    default:
      return "the offer was withdrawn before it was complete";
  }
}

Task<> end_record(TableSession& session, Offer offer) {
  co_await advance(session, offer, OfferStage::kUnused, 0);
}

Task<Published> publish(TableSession& session, Entries& entries, Proposal proposal) {
  const bool giver = session.identity().role == Role::kWorker;
  const auto party =
      giver ? session.owner().bits() : static_cast<OfferState::Party>(session.runtime().random() << 2);
  std::vector<Item> items;
  for (const auto& [block, word] : entries) {
    items.push_back({block, (proposal.blanks ? word.freed() : word).freed().generation()});
  }
  InHand in_hand(session);
  Offer offer;
  Published outcome = co_await write_record(session, std::move(items), proposal, party, in_hand, offer);
  if (outcome != Published::kReady) co_return outcome;

  bool confirmed = true;
  if (proposal.confirm) confirmed = co_await proposal.confirm();
  outcome = Published::kCalledOff;
  if (confirmed && giver) outcome = co_await commit_give(session, entries, offer, proposal.blanks);
  if (confirmed && !giver) outcome = co_await commit_add(session, entries, offer);
  if (outcome == Published::kReady) {
    session.claims().send(Op::kRing, bytes_of(proposal.to), {}, [](const ReplyView&) {});
    co_return outcome;
  }
  // A giver may not free offered words. Once their record is gone, an OfferCleaner frees them.
  if (giver || !confirmed) co_await end_record(session, offer);
  co_return session.lost() ? Published::kLost : outcome;
}

Task<Published> list_as_accepted(TableSession& session, Entries entries, Proposal proposal) {
  std::vector<Item> items;
  for (const TableEntry& entry : entries) items.push_back({entry.block, entry.word.previous_generation()});
  const OfferState::Party me = session.owner().bits();
  InHand in_hand(session);
  Offer offer;
  const Published outcome = co_await write_record(session, std::move(items), proposal, me, in_hand, offer);
  if (outcome != Published::kReady) co_return outcome;

  Chain chain;
  for (const OfferStage stage : {OfferStage::kReady, OfferStage::kTaken, OfferStage::kAccepted}) {
    chain.push_back(moving(session, offer, stage, me));
  }
  for (;;) {
    const Stop stop = co_await run_chain(session, chain);
    if (stop.status == Status::kOk) co_return Published::kReady;
    const std::optional<Snapshot> now = co_await look_again(session, offer.index, Entries());
    if (!now) co_return Published::kLost;
    if (now->state == offer.state) co_return Published::kReady;
    chain.erase(chain.begin(), std::ranges::find(chain, now->state.bits(), &Cas::expect));
    if (chain.empty() || stop.status != Status::kBroken) co_return Published::kBeaten;
  }
}

}  // namespace tenure::offers
