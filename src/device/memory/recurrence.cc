#include "device/memory/recurrence.h"

#include "core/protocol/offer_body.h"

namespace tenure::device {
namespace {

using offers::Item;

constexpr uint32_t kHalfTurn = 1U << (kGenerationBits - 1);

// REQUIRES: the record's lock.
void strike_from(const Memory& memory, Data& bodies, uint64_t record, OfferState accepted) {
  const Address body = memory.layout().offer_bodies.at(record);
  offers::Terms terms;
  bodies.read(body, room_of(terms));
  if (!terms.belong_to(accepted)) return;
  std::vector<Item> items(terms.count);
  bodies.read(body + sizeof terms, std::as_writable_bytes(std::span(items)));
  for (size_t place = 0; place < items.size(); ++place) {
    const auto [block, generation] = items[place];
    const Word held = Word(terms.offeree, generation).passed_to(Owner::from_bits(accepted.party()));
    if (raw(block) >= memory.layout().blocks || get(memory.word(block)) == held) continue;
    const Address address = body + sizeof terms + place * sizeof(Item);
    const uint32_t struck = raw(block) | Item::kStruck;
    if (bodies.make_room(address, sizeof struck)) bodies.write(address, bytes_of(struck));
  }
}

}  // namespace

bool nears_recurrence(const Layout& layout, ByteView cases) {
  for (size_t index = 0; index < cases.size() / sizeof(Cas); ++index) {
    const auto cas = read_as<Cas>(cases, index);
    if (Word(cas.desired).generation() % kHalfTurn == 0 && layout.table.contains(cas.address)) return true;
  }
  return false;
}

void strike_released(const Memory& memory, const ControlArea& control, Data& bodies) {
  const Region<OfferState>& offers = memory.layout().offers;
  for (uint64_t record = 0; record < get(memory.header().heads_seen) * kOffersPerHead; ++record) {
    const OfferState state = get(memory.at(offers, record));
    if (state.stage() != OfferStage::kAccepted) continue;
    const std::lock_guard lock(control.lock_of(offers.at(record)));
    if (get(memory.at(offers, record)) == state) strike_from(memory, bodies, record, state);
  }
}

}  // namespace tenure::device
