#include "control/offers/offer.h"

#include <algorithm>

#include "control/offers/request.h"
#include "core/protocol/batches.h"
#include "core/protocol/expiry.h"

namespace tenure::offers {
namespace {

// A busy inbox always has a record that ends while it is read.
constexpr unsigned kMostReads = 4;

Address end_of_items(const Layout& layout, const Offer& offer) {
  return layout.offer_bodies.at(offer.index) + sizeof(Terms) + offer.terms.count * sizeof(Item);
}

Task<> end_if_released(Channel& channel, const Layout& layout, Offer offer) {
  const std::optional<BlockCount> held = co_await count_held(channel, layout, offer);
  if (held == 0U) co_await withdraw(channel, layout, offer);
}

}  // namespace

Task<std::optional<Inbox>> read_inbox(Channel& channel, const Layout& layout, Head head, bool terms) {
  const uint64_t first = Layout::offer_index(head, 0);
  std::vector<Range> ranges;
  ranges.push_back({layout.heads.at(raw(head)), sizeof(HeadRecord)});
  ranges.push_back({layout.offers.at(first), kOffersPerHead * sizeof(OfferState)});
  const Reply states = co_await channel.load(ranges);
  if (!states.ok()) co_return std::nullopt;

  Inbox inbox{read_as<HeadRecord>(states.payload), states.now};
  ranges.clear();
  for (uint32_t entry = 0; entry < kOffersPerHead; ++entry) {
    const auto state = read_as<OfferState>(ByteView(states.payload).subspan(sizeof(HeadRecord)), entry);
    const bool used = state.stage() != OfferStage::kUnused;
    (used ? inbox.offers : inbox.unused).push_back({first + entry, state});
    if (used) ranges.push_back({layout.offer_bodies.at(first + entry), sizeof(Terms)});
  }
  if (!terms || ranges.empty()) co_return inbox;

  const Reply bodies = co_await channel.load(ranges);
  if (!bodies.ok()) co_return std::nullopt;
  for (size_t index = 0; index < inbox.offers.size(); ++index) {
    Offer& offer = inbox.offers[index];
    const auto stored = read_as<Terms>(bodies.payload, index);
    if (stored.belong_to(offer.state)) offer.terms = stored;
  }
  co_return inbox;
}

Task<std::optional<Inbox>> read_standing(Channel& channel, const Layout& layout, Head head) {
  // One that ended between the two loads may stand again in a record that the first did not show.
  const auto ended = [](const Offer& offer) {
    return offer.terms.count == 0 && offer.state.stage() != OfferStage::kWriting;
  };
  std::optional<Inbox> inbox;
  for (unsigned reads = 0; reads < kMostReads; ++reads) {
    inbox = co_await read_inbox(channel, layout, head);
    if (!inbox) co_return inbox;
    if (std::ranges::none_of(inbox->offers, ended)) break;
  }
  std::ranges::copy_if(inbox->offers, std::back_inserter(inbox->unwritten),
                       [](const Offer& offer) { return offer.terms.count == 0; });
  std::erase_if(inbox->offers, [&](const Offer& offer) {
    return offer.terms.count == 0 || !inbox->is_for_live_head(offer);
  });
  co_return inbox;
}

Task<std::optional<bool>> has_ended(Channel& channel, const Layout& layout, Offer offer) {
  const Reply reply = co_await channel.load(layout.offers.at(offer.index), sizeof(OfferState));
  if (!reply.ok()) co_return std::nullopt;
  const auto state = read_as<OfferState>(reply.payload);
  co_return state.stage() == OfferStage::kUnused || use_of(state) != use_of(offer.state);
}

Task<std::optional<std::vector<Item>>> read_items(Channel& channel, const Layout& layout, Offer offer,
                                                  bool struck_too) {
  std::vector<Item> items;
  if (offer.terms.count == 0) co_return items;
  const Reply reply = co_await channel.load(layout.offer_bodies.at(offer.index) + sizeof(Terms),
                                            offer.terms.count * sizeof(Item));
  if (!reply.ok()) co_return std::nullopt;
  items = read_all<Item>(reply.payload);
  for (Item& item : struck_too ? std::span(items) : std::span<Item>())
    item.block = Block{raw(item.block) & ~Item::kStruck};
  // Another host wrote them, and the device does not check what a body says.
  std::erase_if(items, [&](const Item& item) { return raw(item.block) >= layout.blocks; });
  co_return items;
}

Task<std::optional<std::vector<Gap>>> read_gaps(Channel& channel, const Layout& layout, Offer offer) {
  const Address start = end_of_items(layout, offer);
  const Reply counted = co_await channel.load(start, sizeof(uint64_t));
  if (!counted.ok()) co_return std::nullopt;
  const auto count = read_as<uint64_t>(counted.payload);
  std::vector<Gap> gaps;
  if (count == 0) co_return gaps;
  if (count > kMaxClaimBlocks - offer.terms.count) co_return std::nullopt;

  const Reply listed = co_await channel.load(start + sizeof count, count * sizeof(Gap));
  if (!listed.ok()) co_return std::nullopt;
  gaps = read_all<Gap>(listed.payload);
  const bool rising = std::ranges::adjacent_find(gaps, std::greater_equal(), &Gap::position) == gaps.end();
  if (!rising || gaps.back().position >= offer.terms.count + count) co_return std::nullopt;
  co_return gaps;
}

Task<std::optional<BlockCount>> read_added(Channel& channel, const Layout& layout, Offer offer) {
  // An extent has no gaps, so this follows their count.
  const Reply reply =
      co_await channel.load(end_of_items(layout, offer) + sizeof(uint64_t), sizeof(BlockCount));
  if (!reply.ok()) co_return std::nullopt;
  co_return std::max<BlockCount>(read_as<BlockCount>(reply.payload), offer.terms.count);
}

Task<std::optional<BlockCount>> count_held(Channel& channel, const Layout& layout, Offer offer) {
  const std::optional<std::vector<Item>> items = co_await read_items(channel, layout, offer);
  if (!items) co_return std::nullopt;
  const Owner acceptor = Owner::from_bits(offer.state.party());
  BlockCount held = 0;
  for (const auto& batch : batches_of(std::span(*items))) {
    std::vector<Range> ranges;
    for (const Item& item : batch.items) ranges.push_back({layout.table.at(raw(item.block)), sizeof(Word)});
    const Reply words = co_await channel.load(ranges);
    if (!words.ok()) co_return std::nullopt;
    for (size_t index = 0; index < batch.items.size(); ++index) {
      if (read_as<Word>(words.payload, index) == offer.word_of(batch.items[index]).passed_to(acceptor))
        ++held;
    }
  }
  co_return held;
}

Task<bool> withdraw(Channel& channel, const Layout& layout, Offer offer, bool expired) {
  const std::optional<std::vector<Item>> items = co_await read_items(channel, layout, offer);
  if (!items) co_return false;
  const Cas ending = offer.moved_to(layout, OfferStage::kUnused, expired ? expiry_of(offer.terms.count) : 0);
  const Reply ended = co_await channel.cas(ending.address, ending.expect, ending.desired);
  if (!won(ended)) co_return false;

  // An unfinished offer may list words that it never won, and that a later offer has won since, so its words
  // are not freed here. Those that it did win are now in no record, and an OfferCleaner frees them.
  if (!offer.is_open() || offer.state.stage() == OfferStage::kWriting) co_return true;

  std::vector<Cas> freeing;
  for (const Item& item : *items) {
    const Word word = offer.word_of(item);
    // Whatever a body lists, only an offered word may be taken back.
    if (word.owner().state() == BlockState::kOffered) {
      freeing.push_back({layout.table.at(raw(item.block)), word.bits(), word.freed().bits()});
    }
  }
  co_await cas_all(channel, std::move(freeing));
  co_return true;
}

Task<> make_room_in_inbox(Channel& channel, const Layout& layout, Head head) {
  std::optional<Inbox> inbox = co_await read_inbox(channel, layout, head, false);
  if (!inbox || !inbox->is_crowded()) co_return;
  inbox = co_await read_standing(channel, layout, head);
  if (!inbox) co_return;
  std::optional<std::vector<Request>> requests = co_await read_requests(channel, layout, head);
  if (!requests) co_return;
  std::vector<Task<>> ending;
  for (const Offer& offer : inbox->offers) {
    if (offer.is_open() || offer.terms.is_named()) continue;
    // One record that answers a request stays, or its command would take the tag for unknown.
    const auto is_answered = [&offer](const Request& request) {
      return request.until == offer.terms.deadline;
    };
    if (std::erase_if(*requests, is_answered) == 0) ending.push_back(end_if_released(channel, layout, offer));
  }
  for (Task<>& task : ending) co_await task;
}

Task<> free_unlisted(Channel& channel, const Layout& layout, Head head, std::map<Block, Word> orphans) {
  if (orphans.empty()) co_return;
  const std::optional<Inbox> inbox = co_await read_inbox(channel, layout, head);
  if (!inbox) co_return;
  for (const Offer& offer : inbox->offers) {
    if (!offer.is_open()) continue;
    // Its state moved on between the two reads, so what it lists is unknown.
    if (offer.terms.count == 0 && offer.state.stage() != OfferStage::kWriting) co_return;
    const std::optional<std::vector<Item>> items = co_await read_items(channel, layout, offer);
    if (!items) co_return;
    for (const Item& item : *items) {
      const auto orphan = orphans.find(item.block);
      if (orphan != orphans.end() && orphan->second == offer.word_of(item)) orphans.erase(orphan);
    }
  }
  std::vector<Cas> freeing;
  freeing.reserve(orphans.size());
  for (const auto& [block, word] : orphans) {
    freeing.push_back({layout.table.at(raw(block)), word.bits(), word.freed().bits()});
  }
  co_await cas_all(channel, std::move(freeing));
}

Task<> cas_all(Channel& channel, std::vector<Cas> batch) {
  if (batch.empty()) co_return;
  Future<Reply> sent = channel.cas(batch);
  co_await sent;
}

}  // namespace tenure::offers
