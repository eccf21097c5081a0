#include "witness.h"

#include <algorithm>

#include "describe.h"

namespace tenure::sim {

void Witness::new_memory(DeviceIndex index, DeviceId id) {
  for (const auto& [head, tenancy] : heads_)
    ends_.insert({{id_, head, tenancy.incarnation}, {scheduler_.now()}});
  index_ = index;
  id_ = id;
  table_.assign(layout_.blocks, {});
  heads_.clear();
  values_.clear();
  making_.clear();
}

void Witness::observe(const Caller& caller, Op op, ByteView request, const ReplyView& reply) {
  const Identity& who = caller.identity;
  if (reply.status == Status::kBadRequest) {
    scheduler_.fail("{} sent a malformed {}", describe(who), name_of(op));
  }
  if (reply.status == Status::kFenced) scheduler_.count("requests that came after their fence");
  if (reply.status == Status::kReplaced) {
    scheduler_.count("requests that came after their connection was replaced");
  }
  if (reply.status == Status::kUnswept) scheduler_.count("attaches and slots that waited for a sweep");
  if (reply.status == Status::kFenced && !is_fenced(who)) {
    scheduler_.fail("promise 2: {} was told that it is fenced, and is not", describe(who));
  }
  const bool rejected = reply.status == Status::kFenced || reply.status == Status::kNotOwner;
  if (rejected && (op == Op::kLoad || op == Op::kStore)) ++accesses_rejected_;
  if (reply.status != Status::kOk) return;

  switch (op) {
    case Op::kLoad:
      for (const Range& range : read_all<Range>(request)) access(caller, range);
      return;
    case Op::kStore:
      if (read_as<Range>(request).address == layout_.heads.at(raw(who.head)) + offsetof(HeadRecord, beat)) {
        beat(caller, read_as<uint64_t>(request.subspan(sizeof(Range))));
      }
      note_body(who, request);
      if (const auto range = read_as<Range>(request);
          range.address < layout_.header.start && range.length > 0) {
        for (const Address edge : {range.address, range.address + (range.length - 1)}) {
          Cell& cell = table_[raw(block_at(edge))];
          cell.written = true;
          cell.filled = std::min(cell.filled, scheduler_.now());
        }
      }
      return access(caller, read_as<Range>(request));
    case Op::kCas:
      return cases(caller, request, reply.payload);
    case Op::kAttach:
      return attach(who, read_as<tenure::Tenancy<Incarnation>>(reply.payload).number());
    case Op::kFence: {
      const auto order = read_as<Fence>(request);
      if (order.workers_only != 0) return fence_workers(order.head, order.incarnation);
      return fence(order.head, order.incarnation, order.cause);
    }
    case Op::kOpenSlot: {
      const auto order = read_as<SlotCommand>(request);
      heads_[who.head].opened_epochs[raw(order.slot)] = order.epoch;
      return;
    }
    case Op::kFenceSlot:
      return fence_slot(who, read_as<SlotCommand>(request));
    default:
      return;
  }
}

// A dead agent's beat may arrive late with the value that its successor stored. One agent has no excuse for
// storing a value twice.
void Witness::beat(const Caller& caller, uint64_t value) {
  Tenancy& tenancy = heads_[caller.identity.head];
  if (value != tenancy.beat || caller.pid == tenancy.beaten_by) tenancy.last_beat = scheduler_.now();
  tenancy.beat = value;
  tenancy.beaten_by = caller.pid;
}

void Witness::access(const Caller& caller, const Range& range) {
  const Identity& who = caller.identity;
  if (range.address >= layout_.header.start || range.length == 0) return;
  for (Block block = block_at(range.address); block <= block_at(range.address + (range.length - 1));
       block = block + 1) {
    const Word now = word(block);
    const bool owns =
        now.owner().state() == BlockState::kOwned && now.owner().names(who.head, who.incarnation);
    if (owns && !is_fenced(who) && (range.expect == Word() || range.expect == now)) continue;
    scheduler_.fail("promise 1: {}{} reached block {}, which is {}", is_fenced(who) ? "fenced " : "",
                    describe(who), raw(block), describe(now));
  }
}

void Witness::cases(const Caller& caller, ByteView request, ByteView misses) {
  const bool chained = is_chain(request);
  request = entries_of(request);
  size_t next_miss = 0;
  for (uint32_t index = 0; index < request.size() / sizeof(Cas) && !(chained && next_miss > 0); ++index) {
    const auto cas = read_as<Cas>(request, index);
    if (next_miss < misses.size() / sizeof(Miss) && read_as<Miss>(misses, next_miss).index == index) {
      const auto miss = read_as<Miss>(misses, next_miss++);
      if (!layout_.table.contains(cas.address)) continue;
      // An add that has lost a block to a claim goes no further.
      Making* offer =
          offer_awaiting(caller.identity, Block{} + layout_.table.index_of(cas.address), Word(cas.desired));
      if (offer != nullptr && !offer->by_worker) offer->to_come = 0;
      if (miss.seen == cas.desired) {
        scheduler_.count("CASes that had won before");
      } else if (Word(cas.expect).owner().state() == BlockState::kOffered && !Word(cas.desired).is_free()) {
        scheduler_.count("blocks withdrawn under their acceptor");
      }
    } else if (layout_.table.contains(cas.address)) {
      change(caller, Block{} + layout_.table.index_of(cas.address), Word(cas.expect), Word(cas.desired),
             chained);
    } else {
      values_[cas.address] = cas.desired;
      making_.erase(cas.address);
      if (layout_.policy.contains(cas.address)) note_policy(Head{} + layout_.policy.index_of(cas.address));
      if (layout_.offers.contains(cas.address) && caller.identity.role == Role::kManager &&
          caller.identity.head == kOperator && OfferState(cas.desired).stage() == OfferStage::kUnused &&
          OfferState(cas.expect).stage() != OfferStage::kReady) {
        heads_[Head{} + layout_.offers.index_of(cas.address) / kOffersPerHead].offers_spoilt =
            scheduler_.now();
      }
    }
  }
}

void Witness::swept(const Caller& caller, std::span<const log::Record> logged, BlockCount freed) {
  const Identity& who = caller.identity;
  scheduler_.count("blocks swept at the device", freed);
  for (const log::Record& record : logged) {
    if (record.op != Op::kCas || record.result != Status::kOk || record.role != who.role ||
        record.head != who.head)
      continue;
    const Block first = Block{} + layout_.table.index_of(Address{record.address});
    for (Block block = first; block < first + record.length; block = block + 1)
      change(caller, block, word(block), word(block).freed(), false);
    freed -= record.length;
  }
  if (freed != 0) scheduler_.fail("promise 1: the log does not have what {} swept", describe(who));
}

void Witness::note_policy(Head head) {
  const auto banned =
      static_cast<uint32_t>(value_at(layout_.policy.at(raw(head)) + offsetof(PolicyRecord, banned)));
  alibis_.set_ban(id_, head, banned != 0);
  const std::optional<Identity> agent = live(head);
  if (agent && is_shut_out(*agent)) heads_[head].revoked = std::min(heads_[head].revoked, scheduler_.now());
}

void Witness::change(const Caller& caller, Block block, Word before, Word after, bool chained) {
  const Identity& who = caller.identity;
  Cell& cell = table_[raw(block)];
  if (cell.holder && !is_fenced(*cell.holder)) {
    scheduler_.fail("promise 2: {} took block {} from {}", describe(who), raw(block), describe(*cell.holder));
  } else if (cell.word != before) {
    scheduler_.fail("promise 1: a CAS from {} won on block {}, which is {}", describe(before), raw(block),
                    describe(cell.word));
  } else if (is_fenced(who)) {
    scheduler_.fail("promise 3: fenced {} changed block {}", describe(who), raw(block));
  } else if (before.owner().state() == BlockState::kOwned && after.owner().state() == BlockState::kOwned &&
             (after.owner() != before.owner() ||
              before.owner() != Owner::holder(who.head, who.incarnation, who.slot))) {
    scheduler_.fail("promise 1: {} renewed block {}, which is {}", describe(who), raw(block),
                    describe(before));
  }
  if (raw(block) >= capacity) {
    scheduler_.count("changes to blocks past the capacity");
    if (before.is_free() || (after.owner() == before.owner() && !chained))
      scheduler_.fail("capacity: {} was granted block {}, which no memory backs", describe(who), raw(block));
  }
  if (after.generation() < before.generation()) scheduler_.count("generations that wrapped");
  if (after.is_free() && who.role != Role::kWorker) scheduler_.count("blocks swept or withdrawn");
  Tenancy* loser = tenancy_named(before.owner());
  if (cell.promised && after.is_free() && !removed && loser != nullptr &&
      loser->offers_spoilt < cell.promised->since && scheduler_.now() < cell.promised->until) {
    scheduler_.fail("promise 11: {} freed block {} of a hand-over before its time", describe(who),
                    raw(block));
  }
  if (cell.promised && before.owner().state() == BlockState::kOwned && !after.is_free()) {
    scheduler_.count("blocks that were put back on offer");
  }
  cell = {after,
          ++changes_,
          cell.serial,
          std::nullopt,
          after.is_free() ? std::nullopt : cell.promised,
          scheduler_.now(),
          cell.written && !after.is_free()};
  // A renewal in a chain blanks a block on its way back on offer. A drain allows it, so it backs no claim.
  const bool blanks = chained && after.owner() == before.owner();
  if (blanks) {
    wins_.erase(key_of(caller, block));
  } else if (after.owner().state() == BlockState::kOwned) {
    wins_[key_of(caller, block)] = {who, block, changes_, scheduler_.now(), after};
  }
  Tenancy* gainer = tenancy_named(after.owner());
  if (after.owner() == before.owner()) {
    scheduler_.count("blocks renewed");
    on_gain(who.head, blanks ? Gain::kBlanking : Gain::kRenewal);
  }
  if (loser == gainer) return;
  if (loser != nullptr) --loser->blocks;
  if (gainer != nullptr) {
    ++gainer->blocks;
    Gain gain = before.is_free() ? Gain::kFreeBlock : Gain::kGift;
    if (Making* offer = offer_awaiting(who, block, after)) {
      if (offer->to_come > 0) gain = Gain::kPledged;
      offer->to_come = (offer->to_come > 0 ? offer->to_come : offer->items.size()) - 1;
    }
    on_gain(after.owner().head(), gain);
  }
}

void Witness::note_body(const Identity& who, ByteView request) {
  const Address address = read_as<Range>(request).address;
  if (!layout_.offer_bodies.contains(address)) return;
  const ByteView body = request.subspan(sizeof(Range));
  const auto terms = read_as<offers::Terms>(body);
  making_.try_emplace(
      layout_.offers.at(layout_.offer_bodies.index_of(address)),
      Making{terms.offeree, who.role == Role::kWorker,
             read_all<offers::Item>(body.subspan(sizeof terms, terms.count * sizeof(offers::Item)))});
}

// Two managers' records may list one word. It then counts for the first that awaits it.
Witness::Making* Witness::offer_awaiting(const Identity& who, Block block, Word offered) {
  for (auto& [record, offer] : making_) {
    if (offer.offeree != offered.owner() || offer.by_worker != (who.role == Role::kWorker)) continue;
    const offers::Item next =
        offer.to_come == 0 ? offer.items.front() : offer.items.rbegin()[offer.to_come - 1];
    if (next.block == block && next.generation == offered.generation()) return &offer;
  }
  return nullptr;
}

Witness::Tenancy* Witness::tenancy_named(Owner owner) {
  if (owner.state() == BlockState::kFree) return nullptr;
  Tenancy& tenancy = heads_[owner.head()];
  return tenancy.live && owner.names(owner.head(), tenancy.incarnation) ? &tenancy : nullptr;
}

void Witness::attach(const Identity& agent, Incarnation incarnation) {
  const Head head = agent.head;
  if (incarnation == heads_[head].incarnation) return;
  fence(head, heads_[head].incarnation, FenceCause::kReattached);
  heads_[head] = {incarnation, true, agent.key_generation, scheduler_.now(), scheduler_.now()};
  if (Owner::low_bits(incarnation) != raw(incarnation)) {
    scheduler_.count("incarnations past the field's width");
  }
  on_gain(head, Gain::kIncarnation);
}

void Witness::fence(Head head, Incarnation incarnation, FenceCause cause) {
  const std::optional<Identity> agent = live(head);
  if (!agent || agent->incarnation != incarnation) return;
  alibis_.judge_fence(*agent, cause, heads_[head].attached, heads_[head].last_beat, heads_[head].revoked);
  scheduler_.count(cause == FenceCause::kSilence  ? "fences for silence"
                   : cause == FenceCause::kCopied ? "fences of twins"
                                                  : "fences for other causes");
  ends_[{id_, head, incarnation}] = {scheduler_.now(), cause};
  heads_[head].live = false;
  heads_[head].blocks = 0;
}

// They may live, so it takes the same grounds as a fence of their host.
void Witness::fence_workers(Head head, Incarnation incarnation) {
  const std::optional<Identity> agent = live(head);
  if (!agent || agent->incarnation != incarnation) return;
  const Tenancy& host = heads_[head];
  alibis_.judge_fence(*agent, FenceCause::kSilence, host.attached, host.last_beat, host.revoked);
  scheduler_.count("fences of a shut-down host's workers");
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1)
    fence_slot(*agent, {host.opened_epochs[raw(slot)], slot}, true);
}

void Witness::fence_slot(Identity who, const SlotCommand& command, bool for_silence) {
  who.role = Role::kWorker;
  who.slot = command.slot;
  who.epoch = command.epoch;
  if (is_fenced(who)) return;
  if (!for_silence) alibis_.judge_slot_fence(who);
  scheduler_.count("fences of slots");
  if (is_taking_an_offer(who)) {
    scheduler_.count("fences of slots that were taking an offer");
    heads_[who.head].offers_spoilt = scheduler_.now();
  }
  heads_[who.head].fenced_epochs[raw(who.slot)] = who.epoch;
}

// From when it wins the record until its caller has the blocks, or it has put them back on offer.
bool Witness::is_taking_an_offer(const Identity& worker) const {
  const auto is_worker = [&worker](Owner owner) {
    return owner.state() == BlockState::kOwned && owner.names(worker.head, worker.incarnation) &&
           owner.slot() == worker.slot;
  };
  for (uint64_t index = 0; index < kOffersPerHead; ++index) {
    const OfferState state(value_at(layout_.offers.at(raw(worker.head) * kOffersPerHead + index)));
    const bool unfinished = state.stage() == OfferStage::kTaken || state.stage() == OfferStage::kWriting;
    if (unfinished && is_worker(Owner::from_bits(state.party()))) return true;
  }
  return std::ranges::any_of(table_,
                             [&](const Cell& cell) { return cell.promised && is_worker(cell.word.owner()); });
}

std::optional<Win> Witness::acknowledge(const Caller& worker, Block block) {
  const auto found = wins_.extract(key_of(worker, block));
  if (!found) return std::nullopt;
  const Win& win = found.mapped();
  if (stands(win)) {
    table_[raw(block)].holder = win.identity;
    table_[raw(block)].promised.reset();
  } else if (!is_fenced(win.identity)) {
    scheduler_.fail("promise 2: {} was granted block {}, which is {}", describe(win.identity), raw(block),
                    describe(word(block)));
  }
  return win;
}

void Witness::disown(const Win& win) {
  if (stands(win)) table_[raw(win.block)].holder.reset();
}

void Witness::keep(const Win& win) {
  if (stands(win)) {
    table_[raw(win.block)].holder = win.identity;
  } else if (!is_fenced(win.identity)) {
    scheduler_.fail("promise 11: {} lost block {} by a give that was refused", describe(win.identity),
                    raw(win.block));
  }
}

void Witness::promise(const Win& given, Time since, Duration lifetime) {
  Cell& cell = table_[raw(given.block)];
  if (stands(given)) {
    scheduler_.fail("hand-over: {} still has block {}", describe(given.identity), raw(given.block));
  }
  // A narrow generation may wrap while a withdrawer still means to free the same word of an earlier offer.
  if (kGenerationBits < 32) return;
  if (cell.previous == given.serial && cell.word.owner().state() == BlockState::kOffered) {
    cell.promised = {since, since + lifetime};
  }
}

bool Witness::is_fenced(const Identity& who) const {
  if (who.role == Role::kManager) return false;
  const std::optional<Identity> agent = live(who.head);
  if (!agent || who.device != id_ || who.incarnation != agent->incarnation) return true;
  return who.role == Role::kWorker && who.epoch <= heads_.at(who.head).fenced_epochs[raw(who.slot)];
}

std::optional<Witness::End> Witness::end_of(const Identity& who) const {
  const auto found = ends_.find({who.device, who.head, who.incarnation});
  return found == ends_.end() ? std::nullopt : std::optional(found->second);
}

bool Witness::is_shut_out(const Identity& who) const {
  const uint64_t floor = value_at(layout_.policy.at(raw(who.head)) + offsetof(PolicyRecord, key_floor));
  return removed || is_fenced(who) || who.key_generation < static_cast<uint32_t>(floor);
}

std::optional<Identity> Witness::live(Head head) const {
  const auto found = heads_.find(head);
  if (found == heads_.end() || !found->second.live) return std::nullopt;
  return Identity{.device = id_,
                  .incarnation = found->second.incarnation,
                  .key_generation = found->second.key_generation,
                  .head = head,
                  .role = Role::kAgent,
                  .device_index = index_};
}

BlockCount Witness::blocks_of(Head head) const {
  const std::optional<Identity> agent = live(head);
  if (!agent) return 0;
  BlockCount blocks = heads_.at(head).blocks;
  for (const auto& [record, offer] : making_)
    blocks += offer.offeree.names(head, agent->incarnation) ? offer.to_come : 0;
  return blocks;
}

uint64_t Witness::value_at(Address address) const {
  return values_.contains(address) ? values_.at(address) : 0;
}

// A block past the capacity may take a free one's place, if it has been written or promised its memory.
BlockCount Witness::room(bool contiguous, Time since) const {
  BlockCount longest = 0;
  BlockCount free = 0;
  for (BlockCount run = 0; const Cell& cell : std::span(table_).first(capacity)) {
    run = cell.word.is_free() && cell.changed < since ? run + 1 : 0;
    free += run > 0 ? 1 : 0;
    longest = std::max(longest, run);
  }
  const Time counted = std::min(since, scheduler_.now()) - kRecount;
  for (BlockCount block = capacity; block < table_.size(); ++block) {
    const Cell& cell = table_[block];
    const bool has_memory = cell.written || (block < promised && !cell.word.is_free());
    if (free > 0 && (has_memory || (cell.serial != 0 && cell.changed >= counted))) --free;
  }
  return contiguous ? std::min(longest, free) : free;
}

bool Witness::has_data_past_capacity(Time since) const {
  return std::ranges::any_of(std::span(table_).subspan(capacity),
                             [since](const Cell& cell) { return cell.filled < since; });
}

bool Witness::any_offered() const {
  return std::ranges::any_of(
      table_, [](const Cell& cell) { return cell.word.owner().state() == BlockState::kOffered; });
}

std::optional<Block> Witness::first_leak(bool but_for_offers) const {
  for (uint32_t block = 0; block < table_.size(); ++block) {
    const Cell& cell = table_[block];
    if (but_for_offers && cell.word.owner().state() == BlockState::kOffered) continue;
    if (!cell.word.is_free() && (!cell.holder || is_fenced(*cell.holder))) return Block{block};
  }
  return std::nullopt;
}

}  // namespace tenure::sim
