#include "control/offers/chain.h"

#include "core/protocol/batches.h"

namespace tenure::offers {

Task<Stop> run_chain(TableSession& session, Chain chain) {
  // The requests are of like size, so a record's CAS never travels alone. A party that dies between two
  // therefore owns a word of the offer, whose sweep shows an OfferCleaner that it has died. Nor do they part
  // the two CASes of a block that is put back.
  size_t requests = (chain.size() + most_in_a_request - 1) / most_in_a_request;
  for (size_t first = 0; first < chain.size(); --requests) {
    if (session.lost()) co_return Stop{first, Status::kBroken};
    const size_t left = chain.size() - first;
    const size_t part = left / requests;
    const auto some = std::span(chain).subspan(first, std::min(part + part % 2, left));
    const Reply reply = co_await session.claims().call(Op::kCas, bytes_of(kChainPrefix), bytes_of_all(some));
    if (!reply.ok()) {
      session.should_retry(reply.status, reply.cause);
      co_return Stop{first, Status::kBroken};
    }
    if (!reply.payload.empty()) {
      const auto miss = read_as<Miss>(reply.payload);
      co_return Stop{first + miss.index, miss.status};
    }
    first += some.size();
  }
  co_return Stop{chain.size()};
}

Cas passing(const TableSession& session, const TableEntry& entry, Owner next) {
  return {session.layout().table.at(raw(entry.block)), entry.word.bits(), entry.word.passed_to(next).bits()};
}

Cas moving(const TableSession& session, Offer& offer, OfferStage stage, OfferState::Party party) {
  const Cas step = offer.moved_to(session.layout(), stage, party);
  offer.state = OfferState(step.desired);
  return step;
}

Task<std::optional<Snapshot>> look_again(TableSession& session, uint64_t record, Entries entries) {
  for (const auto& batch : batches_of(std::span(entries))) {
    std::vector<Range> ranges;
    for (const TableEntry& entry : batch.items)
      ranges.push_back({session.layout().table.at(raw(entry.block)), sizeof(Word)});
    const std::optional<Reply> words = co_await session.read(ranges);
    if (!words) co_return std::nullopt;
    for (size_t index = 0; index < batch.items.size(); ++index)
      batch.items[index].word = read_as<Word>(words->payload, index);
  }
  const Range range{session.layout().offers.at(record), sizeof(OfferState)};
  const std::optional<Reply> state = co_await session.read(std::span(&range, 1));
  if (!state) co_return std::nullopt;
  co_return Snapshot{read_as<OfferState>(state->payload), std::move(entries)};
}

}  // namespace tenure::offers
