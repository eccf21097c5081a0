#include "worker/offering.h"

#include <algorithm>

namespace tenure::worker {
namespace {

using offers::Offer;

// For putting offers back, which takes a second record for a moment. A slot takes one offer at a time.
constexpr size_t kReservedRecords = kMaxSlots;

// Whether the offer reached that stage through this call.
Task<bool> advance(Port& port, Offer& offer, OfferStage stage, OfferState::Party party) {
  const Cas step = offer.moved_to(port.layout(), stage, party);
  const std::optional<Reply> reply = co_await port.ask(Op::kCas, copy_of(bytes_of(step)));
  if (!reply || !reply->ok()) co_return false;
  const OfferState seen(won(*reply) ? step.desired : read_as<Miss>(reply->payload).seen);
  const OfferState desired(step.desired);
  // A receiver may take it between a `ready` that won unanswered and its repeat.
  const bool taken_since = stage == OfferStage::kReady && seen.stage() > stage &&
                           seen.serial() - desired.serial() == uint64_t{raw(seen.stage())} - raw(stage);
  if (seen != desired && !taken_since) co_return false;
  offer.state = desired;
  co_return true;
}

// An extent that is put back has been this host's for a moment, so a stray store may have reached it. Each
// word then goes by way of `free`, which blanks its block.
bool needs_blanking(const Proposal& proposal) { return proposal.deadline && proposal.id.length > 0; }

std::array<Word, 4> blanking_steps(Word owned, Owner offeree) {
  const Word again = owned.freed().passed_to(owned.owner());
  return {owned, owned.freed(), again, again.passed_to(offeree)};
}

// As Port::pass. The device runs a block's adjacent CASes under one lock, so nothing comes between them. If
// they are sent again, those that won miss, and only the last one's outcome counts.
Task<std::vector<Miss>> offer_blanked(Port& port, std::span<Entry> entries, Owner offeree) {
  constexpr uint32_t kSteps = 3;
  std::vector<Miss> misses;
  for (uint32_t first = 0; first < entries.size(); first += kMaxBatch / kSteps) {
    std::vector<Cas> batch;
    for (Entry& entry :
         entries.subspan(first, std::min<size_t>(kMaxBatch / kSteps, entries.size() - first))) {
      const std::array<Word, 4> words = blanking_steps(entry.word, offeree);
      for (size_t step = 0; step < kSteps; ++step) {
        batch.push_back(
            {port.layout().table.at(raw(entry.block)), words[step].bits(), words[step + 1].bits()});
      }
      entry.word = words.back();
    }
    std::optional<Reply> reply;
    while (!port.lost() && !(reply && reply->ok()))
      reply = co_await port.ask(Op::kCas, copy_of(bytes_of_all(batch)));
    if (!reply) break;
    for (Miss miss : read_all<Miss>(reply->payload)) {
      const bool last = miss.index % kSteps == kSteps - 1;
      miss.index = first + miss.index / kSteps;
      if (!last || Word(miss.seen) == entries[miss.index].word) continue;
      entries[miss.index].word = Word(miss.seen);
      misses.push_back(miss);
    }
  }
  co_return misses;
}

// Wins a record in the receiver's inbox, and stores in it the words that the blocks are about to have.
Task<Published> write_record(Port& port, const Entries& entries, const Proposal& proposal,
                             OfferState::Party party, Offer& offer) {
  for (bool won = false; !won;) {
    const std::optional<offers::Inbox> inbox =
        co_await offers::read_inbox(port.claims(), port.layout(), proposal.to, false);
    if (!inbox) {
      const bool alive = co_await port.reachable();
      if (alive) continue;
      co_return Published::kLost;
    }
    if (!inbox->head.tenancy.is_live()) co_return Published::kNoReceiver;
    const size_t reserved = proposal.deadline ? 0 : kReservedRecords;
    if (inbox->unused.size() <= reserved) co_return Published::kInboxFull;
    // Among the first few, so that few bodies are ever backed by memory.
    offer = inbox->unused[port.runtime().random() % std::min<size_t>(inbox->unused.size() - reserved, 8)];
    offer.terms = {offer.state.serial() + 1,
                   proposal.deadline.value_or(inbox->now + proposal.lifetime),
                   Owner::offeree(proposal.to, inbox->head.tenancy.number()),
                   static_cast<uint32_t>(entries.size()),
                   proposal.id,
                   proposal.tag};
    // Two calls of one slot would send the same CAS, and each could take the other's for its own.
    if (!port.offers_in_hand().insert(offer.index).second) continue;
    won = co_await advance(port, offer, OfferStage::kWriting, party);
    port.offers_in_hand().erase(offer.index);
  }

  const Range body{port.layout().offer_bodies.at(offer.index),
                   sizeof offer.terms + entries.size() * sizeof(offers::Item), Word(offer.state.bits())};
  Bytes request = copy_of(bytes_of(body));
  append(request, bytes_of(offer.terms));
  for (const Entry& entry : entries) {
    const Owner to = offer.terms.offeree;
    const Word offered =
        needs_blanking(proposal) ? blanking_steps(entry.word, to).back() : entry.word.passed_to(to);
    append(request, bytes_of(offers::Item{entry.block, offered.generation()}));
  }
  const std::optional<Reply> stored = co_await port.ask(Op::kStore, std::move(request));
  if (!stored) co_return Published::kLost;
  if (stored->status == Status::kNoMemory) co_return Published::kNoMemory;
  co_return stored->ok() ? Published::kReady : Published::kBeaten;
}

// Moves a ready offer's record to `taken`, and makes its blocks mine. Returns them, with their offered words.
Task<std::optional<Entries>> win_record(Tenant& tenant, Offer& offer, const Taker& taker) {
  Port& port = tenant.port;
  const std::optional<std::vector<offers::Item>> items =
      co_await offers::read_items(port.claims(), port.layout(), offer);
  const bool sound = items && items->size() == offer.terms.count &&
                     offer.terms.offeree == Owner::offeree(port.identity().head, port.identity().incarnation);
  if (!sound) co_return std::nullopt;

  // A claim from stale stock may be trying for one. It will miss, and must not cost the offer its turn.
  bool contested = false;
  for (const offers::Item& item : *items) {
    tenant.placement.forget(segment_of(item.block));
    contested |= port.is_mine(item.block);
  }
  if (contested) co_await port.reachable();

  // Making them mine first keeps out this slot's other calls, and a block that is listed twice.
  Entries entries;
  for (const offers::Item& item : *items) {
    if (port.is_mine(item.block)) break;
    port.set_mine(item.block, true);
    entries.push_back({item.block, offer.word_of(item)});
  }
  bool taken = entries.size() == items->size() && taker.waits();
  if (taken) taken = co_await advance(port, offer, OfferStage::kTaken, port.owner().bits());
  if (taken) co_return entries;
  for (const Entry& entry : entries) port.set_mine(entry.block, false);
  co_return std::nullopt;
}

// Whether it won them all.
Task<bool> own(Port& port, std::span<Entry> entries) {
  Port::Pass owning = port.pass(entries, port.owner());
  const std::vector<Miss> misses = co_await owning;
  co_return misses.empty() && !port.lost();
}

}  // namespace

std::string_view explain(Published outcome) {
  switch (outcome) {
    case Published::kReady:
      return "it is offered";
    case Published::kNoReceiver:
      return "the receiving host is not attached";
    case Published::kInboxFull:
      static_assert(kOffersPerHead - kReservedRecords == 224);
      return "the receiving host has 224 offers and extents on that device already";
    case Published::kQuota:
      return "the receiving host is at its quota";
    case Published::kNoMemory:
      return explain(Status::kNoMemory);
    case Published::kLost:
      return explain(Status::kBroken);
    default:
      return "the offer was withdrawn before it was complete";
  }
}

Task<Published> publish(Tenant& tenant, Entries entries, Proposal proposal) {
  Port& port = tenant.port;
  const bool giver = port.identity().role == Role::kWorker;
  const auto party =
      giver ? port.owner().bits() : static_cast<OfferState::Party>(port.runtime().random() << 2);
  Offer offer;
  Published outcome = co_await write_record(port, entries, proposal, party, offer);
  if (outcome == Published::kReady && proposal.confirm) {
    const bool confirmed = co_await proposal.confirm();
    if (!confirmed) outcome = Published::kCalledOff;
  }
  Entries offered;  // by this call, if it missed others: a rival's offer may list the same words
  if (outcome == Published::kReady) {
    std::vector<Miss> misses;
    if (needs_blanking(proposal)) {
      misses = co_await offer_blanked(port, entries, offer.terms.offeree);
    } else {
      Port::Pass offering = port.pass(entries, offer.terms.offeree);
      misses = co_await offering;
    }
    if (!misses.empty()) {
      outcome = misses.front().status == Status::kQuota ? Published::kQuota : Published::kBeaten;
      for (uint32_t index = 0; index < entries.size(); ++index) {
        if (!std::ranges::binary_search(misses, index, {}, &Miss::index)) offered.push_back(entries[index]);
      }
    }
  }

  Entries still_owned;
  for (const Entry& entry : entries) {
    if (giver && entry.word.owner() == port.owner()) {
      still_owned.push_back(entry);
    } else {
      tenant.placement.relinquish(entry);
    }
  }
  co_await give_back(tenant, std::move(still_owned));

  if (outcome == Published::kReady) {
    const bool ready = co_await advance(port, offer, OfferStage::kReady, party);
    if (ready) {
      port.claims().send(Op::kRing, bytes_of(proposal.to), {}, [](const ReplyView&) {});
      co_return outcome;
    }
    outcome = Published::kBeaten;
  }
  // A giver may not free offered words. With their record gone, a janitor does.
  if (offer.state.stage() == OfferStage::kWriting) co_await advance(port, offer, OfferStage::kUnused, 0);
  if (!giver) co_await give_back(tenant, std::move(offered));
  co_return port.lost() ? Published::kLost : outcome;
}

Task<> take_offer(Tenant& tenant, Offer offer, Taker taker) {
  Port& port = tenant.port;
  const std::optional<Entries> offered = co_await win_record(tenant, offer, taker);
  if (!offered) co_return;

  Entries entries = *offered;
  const auto kept = static_cast<ptrdiff_t>(std::min<BlockCount>(taker.most, entries.size()));
  bool whole = co_await own(port, std::span(entries).first(kept));
  const bool received = whole && taker.waits();
  if (received) {
    taker.receive({entries.begin(), entries.begin() + kept});
  } else if (whole) {
    whole = co_await own(port, std::span(entries).subspan(kept));
  }

  if (whole && !received) {
    // Words that have been owned cannot return to the old record, so the worker gives them to its own host.
    Proposal again{.to = port.identity().head,
                   .id = offer.terms.id,
                   .tag = offer.terms.tag,
                   .deadline = offer.terms.deadline};
    co_await publish(tenant, std::move(entries), std::move(again));
  } else {
    Entries unwanted;
    for (size_t index = received ? kept : 0; index < entries.size(); ++index) {
      const Word word = (*offered)[index].word;
      if (entries[index].word == word || entries[index].word == word.passed_to(port.owner())) {
        unwanted.push_back(entries[index]);
      } else {
        port.set_mine(entries[index].block, false);
      }
    }
    co_await give_back(tenant, std::move(unwanted));
  }
  const bool listed = received && offer.terms.is_extent();
  co_await advance(port, offer, listed ? OfferStage::kAccepted : OfferStage::kUnused,
                   listed ? port.owner().bits() : 0);
}

}  // namespace tenure::worker
