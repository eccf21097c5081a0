// Random steps go to the device and to a plain model of the rules, which must answer alike.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "device/memory/testing.h"

namespace tenure::device {
namespace {

using enum Status;
using enum BlockState;

constexpr uint32_t kFirst = 510;
constexpr uint32_t kBlocks = 4;
constexpr uint16_t kHeads = 2;

// Keeps whole incarnations and epochs, where the device has low bits and counts.
class Model {
 public:
  struct Holding {
    BlockState state = kFree;
    Identity by;
    char byte = 0;
  };

  bool head_is_live(const Identity& who) const {
    return heads.contains(who.head) && heads.at(who.head) == who.incarnation;
  }
  bool is_live(const Identity& who) const {
    if (who.role == Role::kManager) return true;
    const auto seat = slots.find({who.head, who.slot});
    return head_is_live(who) && (who.role == Role::kAgent || (seat != slots.end() && seat->second == who));
  }
  static bool same_head(const Identity& a, const Identity& b) {
    return a.role != Role::kManager && a.head == b.head && a.incarnation == b.incarnation;
  }

  Status pass(const Identity& who, Holding& block, BlockState state, const Identity& to) const {
    if (!is_live(who)) return kFenced;
    const bool manager = who.role == Role::kManager;
    const bool to_self = who == to && who.role == Role::kWorker;
    const bool holder = block.state == kOwned && block.by == who;
    const bool offeree = block.state == kOffered && same_head(who, block.by);
    bool allowed = false;
    if (state == kOwned) allowed = to_self && (block.state == kFree || offeree || holder);
    if (state == kOffered) allowed = head_is_live(to) && (holder || (block.state == kFree && manager));
    if (state == kFree && block.state == kOwned) allowed = holder || !is_live(block.by);
    if (state == kFree && block.state == kOffered) allowed = offeree || manager || !head_is_live(block.by);
    if (!allowed) return kDenied;
    const bool blanked = block.state == kFree || (holder && state == kOwned);
    block = {state, to, blanked ? '\0' : block.byte};
    return kOk;
  }

  Status access(const Identity& who, const Holding& block) const {
    if (!is_live(who)) return kFenced;
    return block.state == kOwned && same_head(who, block.by) ? kOk : kNotOwner;
  }

  std::map<Head, Incarnation> heads;                // the live ones
  std::map<std::pair<Head, Slot>, Identity> slots;  // the workers that were never fenced by themselves
  std::array<Holding, kBlocks> blocks;
};

uint32_t below(size_t end) { return *rc::gen::resize(100, rc::gen::inRange<uint32_t>(0, end)); }

class Trial : public Rig {
 public:
  Trial() {
    for (uint16_t head = 0; head < kHeads; ++head) start(head);
  }

  void step() {
    const uint32_t dice = below(40);
    if (dice == 0) return start(below(kHeads));
    if (dice == 1) return fence_head();
    if (dice == 2) return restart();
    if (dice < 5) return cycle_slot();
    if (dice < 15) return access();
    swap();
  }

 private:
  // Mostly one of the latest, who are likely to be live.
  const Client& anyone() const {
    const size_t recent = below(4) == 0 ? clients_.size() : std::min<size_t>(clients_.size(), 6);
    return clients_.rbegin()[below(recent)];
  }

  void seat(const Client& agent, uint8_t slot) {
    clients_.push_back(join(agent, slot));
    model_.slots[{agent.identity().head, Slot{slot}}] = clients_.back().identity();
  }
  void start(uint16_t head) {
    // Further on, a narrow word could not tell two incarnations apart, but the model could.
    if (raw(record(head).tenancy.number()) + 1 == 1U << kIncarnationBits) return;
    const Client agent = clients_.emplace_back(attach(head));
    model_.heads[Head{head}] = agent.identity().incarnation;
    for (uint8_t slot = 0; slot < 2; ++slot) seat(agent, slot);
  }
  void fence_head() {
    const Client& victim = anyone();
    RC_ASSERT(fence(victim) == kOk);
    if (model_.head_is_live(victim.identity())) model_.heads.erase(victim.identity().head);
  }
  void cycle_slot() {
    const Client worker = anyone();
    const Identity& who = worker.identity();
    if (who.role != Role::kWorker || !model_.is_live(who)) return;
    const Client agent = connect({.incarnation = who.incarnation, .head = who.head, .role = Role::kAgent});
    RC_ASSERT(fence_slot(agent, worker) == kOk);
    model_.slots.erase({who.head, who.slot});
    const auto is_its = [&](const Model::Holding& block) { return block.state == kOwned && block.by == who; };
    if (std::ranges::none_of(model_.blocks, is_its)) return seat(agent, raw(who.slot));
    RC_ASSERT(agent.command(Op::kOpenSlot, SlotCommand{who.epoch + 1, who.slot}) == kUnswept);
  }
  void restart() {
    device->tend_memory(kStart);
    open();
    for (Client& client : clients_) client = connect(client.identity());
  }

  void swap() {
    const Client& by = below(6) == 0 ? manager : anyone();
    const auto state = static_cast<BlockState>(below(3));
    const Client& to = state == kOwned && by.identity().role == Role::kWorker ? by : anyone();
    if (state == kOwned && &to != &by) return;
    const Owner next = state == kFree ? Owner() : state == kOwned ? to.holder() : to.offeree();
    const uint32_t first = below(kBlocks);
    const uint32_t count = 1 + below(kBlocks - first);

    const Reply reply = by.batch(passing(next, kFirst + first, count));
    std::vector<Status> results(count, reply.status());
    for (const Miss& miss : reply.misses()) results.at(miss.index) = miss.status;
    for (uint32_t i = 0; i < count; ++i) {
      const Status expected = model_.pass(by.identity(), model_.blocks.at(first + i), state, to.identity());
      RC_ASSERT(name_of(results[i]) == name_of(expected));
    }
  }

  void access() {
    const Client& by = anyone();
    const uint32_t index = below(kBlocks);
    Model::Holding& holding = model_.blocks.at(index);
    const Status expected = model_.access(by.identity(), holding);
    const Reply reply = by.load(block(kFirst + index), 1);
    RC_ASSERT(name_of(reply.status()) == name_of(expected));
    const auto byte = static_cast<char>('a' + below(26));
    const bool is_holder = by.identity().role == Role::kWorker && by.identity().slot == holding.by.slot;
    const bool needs_permit = expected == kOk && !is_holder;
    if (needs_permit) RC_ASSERT(name_of(by.store(block(kFirst + index), "!")) == name_of(kNotOwner));
    const Word permit = needs_permit ? word(kFirst + index) : Word();
    RC_ASSERT(name_of(by.store(block(kFirst + index), std::string(1, byte), permit)) == name_of(expected));
    if (expected != kOk) return;
    RC_ASSERT(reply.text() == std::string(1, holding.byte));
    holding.byte = byte;
  }

  Model model_;
  std::vector<Client> clients_;
};

RC_GTEST_PROP(DeviceModel, AnswersAsThePlainRulesDo, ()) {
  Trial trial;
  for (uint32_t steps = below(400); steps > 0; --steps) trial.step();
  RC_ASSERT(trial.disagreement() == "");
}

}  // namespace
}  // namespace tenure::device
