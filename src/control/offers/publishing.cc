#include "control/offers/publishing.h"

#include <algorithm>

#include "control/offers/chain.h"

namespace tenure::offers {
namespace {

constexpr Duration kQuotaRetry = 100ms;

// Whether this call has moved the record to that stage.
Task<bool> advance(TableSession& session, Offer& offer, OfferStage stage, OfferState::Party party) {
  const Cas step = moving(session, offer, stage, party);
  const std::optional<Reply> reply = co_await session.ask(Op::kCas, copy_of(bytes_of(step)));
  co_return reply && reply->ok() && (won(*reply) || read_as<Miss>(reply->payload).seen == step.desired);
}

// The device weighs only one request against the quota, so an offer that needs several is weighed here first.
Task<bool> exceeds_quota(TableSession& session, Head head, HeadRecord record, BlockCount blocks) {
  if (blocks <= kMaxBatch || (session.identity().role == Role::kWorker && session.identity().head == head)) {
    co_return false;
  }
  const Range range{session.layout().policy.at(raw(head)), sizeof(PolicyRecord)};
  const std::optional<Reply> policy = co_await session.read(std::span(&range, 1));
  co_return policy&& record.owned + record.offered + blocks >
      read_as<PolicyRecord>(policy->payload).share.limit();
}

// Wins a record in the receiver's inbox, and stores the offer in it. It is kReady once both are done.
Task<Published> write_record(TableSession& session, std::vector<Item> items, const Proposal& proposal,
                             OfferState::Party party, Offer& offer) {
  for (;;) {
    const std::optional<Inbox> inbox =
        co_await read_inbox(session.claims(), session.layout(), proposal.to, false);
    if (!proposal.wanted()) co_return Published::kCalledOff;
    if (!inbox) {
      const Reply reply = co_await session.claims().load(session.layout().header.start, sizeof(uint64_t));
      if (session.should_retry(reply.status, reply.cause) || (reply.ok() && !session.lost())) continue;
      co_return Published::kLost;
    }
    if (!inbox->head.tenancy.is_live()) co_return Published::kNoReceiver;
    if (inbox->unused.empty()) co_return Published::kInboxFull;
    const bool too_large = co_await exceeds_quota(session, proposal.to, inbox->head, items.size());
    if (too_large) co_return Published::kQuota;

    // It picks among the first few unused records, so that few bodies ever need backing memory.
    offer = inbox->unused[session.runtime().random() % std::min<size_t>(inbox->unused.size(), 8)];
    offer.terms = {offer.state.serial() + 1,
                   proposal.deadline.value_or(inbox->now + proposal.lifetime),
                   Owner::offeree(proposal.to, inbox->head.tenancy.number()),
                   static_cast<uint32_t>(items.size()),
                   proposal.id,
                   proposal.tag};
    // Two calls of one slot would send the same CAS, and each could mistake the other's win for its own.
    if (!session.offers_in_hand().insert(offer.index).second) continue;
    const bool won = co_await advance(session, offer, OfferStage::kWriting, party);
    session.offers_in_hand().erase(offer.index);
    if (!won) continue;

    Bytes body = copy_of(bytes_of(offer.terms));
    append(body, bytes_of_all(items));
    append(body, bytes_of(uint64_t{proposal.gaps.size()}));
    append(body, bytes_of_all(proposal.gaps));
    const Range range{session.layout().offer_bodies.at(offer.index), body.size(), Word(offer.state.bits())};
    body.insert(body.begin(), bytes_of(range).begin(), bytes_of(range).end());
    const std::optional<Reply> stored = co_await session.ask(Op::kStore, std::move(body));
    if (!stored) co_return Published::kLost;
    // An OfferCleaner that has seen the record without terms for kStepLimit may be about to end it.
    if (stored->ok() && stored->now - inbox->now < kStepLimit) co_return Published::kReady;
    co_await end_record(session, offer);
    if (stored->status == Status::kNoMemory) co_return Published::kNoMemory;
  }
}

// Offers the words and marks the record ready. `entries` are left with their words as last known.
Task<Published> commit_offer(TableSession& session, Entries& entries, Offer offer, bool blanks) {
  const bool giver = session.identity().role == Role::kWorker;
  const Owner to = offer.terms.offeree;
  // A step for each CAS. A block's two are adjacent, which leaves a stray store the least time between them.
  Entries before;
  for (const TableEntry& entry : entries) {
    before.push_back(entry);
    if (blanks) before.push_back({entry.block, entry.word.passed_to(session.owner())});
  }
  const auto owner_after = [&](size_t step) { return blanks && step % 2 == 0 ? session.owner() : to; };
  size_t done = 0;
  const auto step_done = [&] {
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
    if (stop.status != Status::kBroken && done == 0)
      co_return stop.status == Status::kQuota ? Published::kQuota : Published::kNoReceiver;
    // An offered word cannot go back to the giver, so the giver waits until there is room for the rest.
    const bool awaits_room = giver && stop.status == Status::kQuota;
    if (stop.status != Status::kBroken && !awaits_room) co_return Published::kBeaten;
    if (awaits_room) co_await sleep(session.runtime(), kQuotaRetry);

    const std::optional<Snapshot> now = co_await look_again(session, offer.index, before);
    if (!now) co_return Published::kLost;
    // Only a giver can change its own word, but a rival may have taken a manager's.
    const auto has_passed = [&](size_t index) {
      const Word seen = now->entries[index].word;
      return giver ? seen != before[index].word : seen == before[index].word.passed_to(to);
    };
    while (done < before.size() && has_passed(done)) step_done();
    if (now->state == offer.state) continue;

    // A record that is in use again, or long over, was ready only if all of a giver's words have passed.
    const uint64_t steps = now->state.serial() - offer.state.serial();
    const bool stands = raw(now->state.stage()) == raw(OfferStage::kWriting) + steps;
    if (stands || (giver && steps > 1 && done == before.size())) {
      while (done < before.size()) step_done();
      co_return Published::kReady;
    }
    if (giver) co_return done == 0 ? Published::kCalledOff : Published::kBeaten;
    // A manager's word that has moved on shows nothing, but one that has not shows that the chain stopped.
    const bool stopped = steps == 1 || !std::ranges::equal(before, now->entries, std::not_equal_to(),
                                                           &TableEntry::word, &TableEntry::word);
    co_return stopped ? Published::kBeaten : Published::kUnknown;
  }
}

}  // namespace

std::string_view explain(Published outcome) {
  switch (outcome) {
    case Published::kReady:
      return "it is offered";
    case Published::kNoReceiver:
      return "the receiving host is not attached";
    case Published::kInboxFull:
      static_assert(kOffersPerHead == 256);
      return "the receiving host has 256 offers and extents on that device already";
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

Task<Published> publish(TableSession& session, Entries& entries, Proposal proposal, Freeing free_beaten) {
  const bool giver = session.identity().role == Role::kWorker;
  const auto party =
      giver ? session.owner().bits() : static_cast<OfferState::Party>(session.runtime().random() << 2);
  std::vector<Item> items;
  for (const auto& [block, word] : entries) {
    items.push_back({block, (proposal.blanks ? word.freed() : word).freed().generation()});
  }
  Offer offer;
  Published outcome = co_await write_record(session, std::move(items), proposal, party, offer);
  if (outcome != Published::kReady) co_return outcome;

  bool confirmed = true;
  if (proposal.confirm) confirmed = co_await proposal.confirm();
  outcome = Published::kCalledOff;
  if (confirmed) outcome = co_await commit_offer(session, entries, offer, proposal.blanks);
  if (outcome == Published::kReady) {
    session.claims().send(Op::kRing, bytes_of(proposal.to), {}, [](const ReplyView&) {});
    co_return outcome;
  }

  if (outcome == Published::kUnknown) co_return outcome;

  co_await end_record(session, offer);
  // A giver may not free offered words. Once their record is gone, an OfferCleaner frees them.
  if (outcome == Published::kBeaten) co_await free_beaten(giver ? session.owner() : offer.terms.offeree);
  co_return session.lost() ? Published::kLost : outcome;
}

Task<Published> list_as_accepted(TableSession& session, Entries entries, Proposal proposal) {
  std::vector<Item> items;
  for (const TableEntry& entry : entries) items.push_back({entry.block, entry.word.previous_generation()});
  const OfferState::Party me = session.owner().bits();
  Offer offer;
  const Published outcome = co_await write_record(session, std::move(items), proposal, me, offer);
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
