#include "control/offers/chain.h"

#include "core/protocol/batches.h"

namespace tenure::offers {

Task<Stop> run_chain(TableSession& session, Chain chain) {
  for (const auto& batch : batches_of(std::span(chain))) {
    if (session.lost()) co_return Stop{batch.first, Status::kBroken};
    const Reply reply =
        co_await session.claims().call(Op::kCas, bytes_of(kChainMark), bytes_of_all(batch.items));
    if (!reply.ok()) {
      session.should_retry(reply.status, reply.cause);
      co_return Stop{batch.first, Status::kBroken};
    }
    if (!reply.payload.empty()) {
      const auto miss = read_as<Miss>(reply.payload);
      co_return Stop{batch.first + miss.index, miss.status};
    }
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
