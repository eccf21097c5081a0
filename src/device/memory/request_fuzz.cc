// Sends a device any requests from any of its parties. Whatever they are, each reply must be well formed, a
// bystander must keep its block and bytes, and the counts and the log must agree with the table.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/protocol/booking.h"
#include "core/protocol/sweep.h"
#include "core/protocol/testimony.h"
#include "device/memory/testing.h"

namespace tenure::device {
namespace {

constexpr uint16_t kBystander = 2;
constexpr uint32_t kKept = 511;

void insist(bool condition) {
  if (!condition) std::abort();
}

// Random bytes would seldom hit a word, let alone guess it, so most choices are made among the plausible.
class Fuzzer : public Rig {
 public:
  explicit Fuzzer(FuzzedDataProvider& input) : Rig({.blocks = 520, .memory_budget = 1 << 20}), input_(input) {
    const Client agent = attach(0);
    clients_ = {manager, agent, join(agent, 0), join(agent, 1), worker(1), newcomer(0)};
    claim(bystander_, kKept);
    bystander_.store(block(kKept), "mine");
  }

  void send_one() {
    const Client& client = clients_[small(clients_.size() - 1)];
    const auto op = static_cast<Op>(small(raw(kLastOp) + 1));
    const Bytes payload = small(7) == 0 ? noise() : plausible(op);
    // A manager has every right to fence the bystander or revoke its key.
    const bool by_manager = client.identity().role == Role::kManager;
    const Reply reply = client.send(op, payload);
    insist(reply.header().size == reply.payload().size());
    insist(reply.status() == Status::kOk || reply.payload().empty());
    insist(reply.due >= client.now);
    const Reply kept = bystander_.load(block(kKept), 4);
    managed_ |= by_manager && (kept.status() == Status::kFenced || kept.status() == Status::kBadKey);
    insist(managed_ || kept.text() == "mine");
    drain();
  }

 private:
  uint64_t small(uint64_t most) { return input_.ConsumeIntegralInRange<uint64_t>(0, most); }
  uint64_t number() { return small(3) == 0 ? input_.ConsumeIntegral<uint64_t>() : small(20); }
  Bytes noise() { return input_.ConsumeBytes<std::byte>(small(96)); }

  Address address() {
    const std::array bases{block(kKept - 1) + (kBlockBytes - 16),
                           block(kKept + 1),
                           layout.header.start,
                           layout.heads.start,
                           layout.policy.start,
                           layout.slots.start,
                           layout.labels.start,
                           layout.requests.start,
                           layout.offers.start,
                           layout.homes.start,
                           layout.occupancy.start,
                           layout.table.at(kKept - 4),
                           layout.offer_bodies.start,
                           Address{}};
    return bases.at(small(bases.size() - 1)) + number() * (small(7) == 0 ? 1 : 8);
  }

  Cas cas() {
    const Address at = address();
    const Reply current = manager.load(at, 8);
    const uint64_t seen = current.payload().empty() ? 0 : read_as<uint64_t>(current.payload());
    const Client& party = clients_[small(clients_.size() - 1)];
    const std::array desired{
        Word(seen).freed().bits(), Word(seen).passed_to(party.holder()).bits(),
        Word(seen).passed_to(party.offeree()).bits(),
        OfferState(seen).moved_to(static_cast<OfferStage>(small(5)), party.holder().bits()).bits(), number()};
    return {at, small(7) == 0 ? number() : seen, desired.at(small(desired.size() - 1))};
  }

  Range range() { return {address(), number(), small(3) == 0 ? Word(cas().expect) : Word()}; }

  Bytes plausible(Op op) {
    Bytes payload;
    const auto add = [&](const auto& value) {
      std::ranges::copy(bytes_of(value), std::back_inserter(payload));
    };
    const auto head = static_cast<Head>(number());
    if (op == Op::kAttach) add(Attach{record(small(1)).tenancy, number()});
    if (op == Op::kFence) {
      add(Fence{Incarnation{number()}, number(), head, static_cast<FenceCause>(small(9))});
    }
    if (op == Op::kOpenSlot || op == Op::kFenceSlot) {
      add(SlotCommand{Epoch{number()}, static_cast<Slot>(number())});
    }
    if (op == Op::kChanges) add(uint64_t{number()});
    if (op == Op::kBook) add(Booking{number(), Duration(number()), static_cast<Booking::Kind>(small(3))});
    if (op == Op::kRing) add(head);
    if (op == Op::kSweep) add(SweepStep{static_cast<Stale>(small(2))});
    for (uint64_t entries = small(4); entries > 0; --entries) {
      if (op == Op::kLoad) add(range());
      if (op == Op::kCas) add(cas());
      if (op == Op::kTestify) {
        add(Testimony{.tenancy = {Epoch{number()}, static_cast<Standing>(small(3))},
                      .slot = static_cast<uint32_t>(number()),
                      .channels = {{{.answers = number()}}}});
      }
    }
    if (op == Op::kStore) {
      const Range stored = range();
      add(stored);
      payload.resize(sizeof stored + std::min<uint64_t>(stored.length, 1 << 16), std::byte{0xa5});
    }
    return payload;
  }

  FuzzedDataProvider& input_;
  Client bystander_ = worker(kBystander);
  bool managed_ = false;
  std::vector<Client> clients_;
};

}  // namespace
}  // namespace tenure::device

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  tenure::device::Fuzzer fuzzer(input);
  while (input.remaining_bytes() > 0) fuzzer.send_one();
  tenure::device::insist(fuzzer.disagreement().empty());
  return 0;
}
