#include "device/memory/pledges.h"

namespace tenure::device {

Pledges::Inbox Pledges::inbox_of(Head head) const {
  Inbox inbox;
  control_.copy_out(memory_.layout().offers.at(Layout::offer_index(head, 0)), room_of(inbox));
  return inbox;
}

uint32_t Pledges::count_items(uint64_t record, OfferState state, Owner to) const {
  OfferState now;
  control_.copy_out(memory_.layout().offers.at(record), room_of(now));
  offers::Terms terms;
  bodies_.read(memory_.layout().offer_bodies.at(record), room_of(terms));
  return now == state && terms.belong_to(state) && terms.offeree == to ? terms.count : 0;
}

offers::Item Pledges::item_at(uint64_t record, uint32_t place) const {
  offers::Item item{};
  bodies_.read(memory_.layout().offer_bodies.at(record) + sizeof(offers::Terms) + place * sizeof item,
               room_of(item));
  return item;
}

uint32_t Pledges::reserve(const Caller& caller, const OwnerChange& transfer, const Cas& first, uint32_t words,
                          bool may_go_on) {
  const Head head = transfer.to.head();
  const bool stays_on_head = transfer.from != Owner() && transfer.from.head() == head;
  if (transfer.to.state() != BlockState::kOffered || stays_on_head)
    return census_.reserve(transfer, words, true);

  // An offerer passes its words in the order of its list, so the first of them shows which record they are
  // for.
  const Layout& layout = memory_.layout();
  const Inbox inbox = inbox_of(head);
  for (uint32_t entry = 0; entry < kOffersPerHead; ++entry) {
    const uint64_t record = Layout::offer_index(head, entry);
    if (!may_write_body(caller, inbox[entry]) || (!may_go_on && census_.pledged(record) == 0)) continue;
    const std::lock_guard lock(control_.lock_of(layout.offers.at(record)));
    const uint32_t count = count_items(record, inbox[entry], transfer.to);
    const uint32_t pledged = census_.pledged(record);
    const uint32_t left = pledged > 0 ? pledged : count;
    if (left < words || left > count) continue;
    const offers::Item next = item_at(record, count - left);
    if (layout.table.at(raw(next.block)) != first.address ||
        next.generation != Word(first.desired).generation())
      continue;
    if (pledged == 0 && census_.reserve(transfer, count, true) == 0) return 0;
    census_.set_pledged(record, left - words);
    return words;
  }
  return census_.reserve(transfer, words, true);
}

void Pledges::recover() {
  for (Head head{}; raw(head) < memory_.header().heads_seen; head = head + 1) {
    HeadRecord& receiver = memory_.head(head);
    if (!receiver.tenancy.is_live()) continue;
    const Owner to = Owner::offeree(head, receiver.tenancy.number());
    const Inbox inbox = inbox_of(head);
    for (uint32_t entry = 0; entry < kOffersPerHead; ++entry) {
      const Owner party = Owner::from_bits(inbox[entry].party());
      const OfferStage stage = inbox[entry].stage();
      if ((stage != OfferStage::kWriting && stage != OfferStage::kReady) ||
          party.names(head, receiver.tenancy.number()))
        continue;
      const uint64_t record = Layout::offer_index(head, entry);
      const uint32_t count = count_items(record, inbox[entry], to);
      const auto has_passed = [&](offers::Item item) {
        return raw(item.block) < memory_.layout().blocks &&
               memory_.word(item.block) == Word(to, item.generation);
      };
      for (uint32_t place = 0; place < count && party.state() == BlockState::kOwned; ++place) {
        if (const offers::Item item = item_at(record, place); has_passed(item))
          census_.charge_giver(item.block, party, to);
      }
      if (stage != OfferStage::kWriting) continue;
      uint32_t passed = 0;
      while (passed < count && has_passed(item_at(record, passed))) ++passed;
      if (passed == 0) continue;
      receiver.offered += count - passed;
      census_.set_pledged(record, count - passed);
    }
  }
}

}  // namespace tenure::device
