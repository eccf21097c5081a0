#include "device/memory/mailbox.h"

#include "core/protocol/grace.h"
#include "device/memory/leases.h"

namespace tenure::device {
namespace {

constexpr uint64_t kIncarnationsPerWrap = uint64_t{1} << kIncarnationBits;

log::Record head_record(const Call& call, Op op, Head head, Incarnation incarnation) {
  log::Record record = call.record(op, Status::kOk, raw(incarnation));
  record.after = Owner::offeree(head, incarnation);
  return record;
}

log::Record slot_record(const Call& call, Op op, const SlotCommand& command) {
  log::Record record = call.record(op, Status::kOk, raw(command.epoch));
  record.after = Owner::holder(call.caller.head, call.caller.incarnation, command.slot);
  return record;
}

}  // namespace

Mailbox::Mailbox(Memory& memory, Lanes& lanes, Staging& staging, Census& census, const ControlArea& control,
                 const Gate& gate, const CatchUp& catch_up, Bell bell, Clock clock, HasWorker has_worker,
                 DeviceTime started)
    : memory_(memory),
      lanes_(lanes),
      staging_(staging),
      census_(census),
      control_(control),
      gate_(gate),
      catch_up_(catch_up),
      bell_(bell ? std::move(bell) : [](std::optional<Head>) {}),
      clock_(std::move(clock)),
      has_worker_(std::move(has_worker)),
      started_(started) {}

GateVerdict Mailbox::run(Call call, const Session& session, Op op, ByteView payload, Answer& answer) {
  const Head head = op == Op::kFence ? read_as<Fence>(payload).head : call.caller.head;
  // An agent's attach or fence may end the incarnation that its connection names, so it acts as none.
  if (call.caller.role == Role::kAgent && (op == Op::kAttach || op == Op::kFence)) {
    call.caller.incarnation = {};
  }

  std::unique_lock lock(heads_[raw(head)]);
  const Incarnation was_fenced = get(memory_.head(head).tenancy).fenced_through();
  GateVerdict verdict = gate_.check(session, op);
  call.standing = verdict.status;
  if (op == Op::kAttach) verdict.status = attach(call, session.identity, read_as<Attach>(payload), answer);
  if (op == Op::kFence) verdict.status = fence(call, read_as<Fence>(payload));
  if (op == Op::kOpenSlot) verdict.status = open_slot(call, read_as<SlotCommand>(payload));
  if (op == Op::kFenceSlot)
    verdict.status = fence_slot(call, session.identity, read_as<SlotCommand>(payload), answer);
  if (op == Op::kRing) verdict.status = ring(call, read_as<Head>(payload));
  const bool fenced = get(memory_.head(head).tenancy).fenced_through() != was_fenced;
  lock.unlock();

  if (op == Op::kRing && verdict.status == Status::kOk) bell_(read_as<Head>(payload));
  if (fenced) {
    bell_(std::nullopt);
    bell_(head);
  }
  return verdict;
}

Status Mailbox::note(const Call& call, log::Record record, Status result) {
  const Lanes::Section section(lanes_, call.lane, Lanes::concern_of(call.caller.head));
  record.result = result;
  staging_.note(call, record);
  return result;
}

// The record's address is the number that takes this standing.
template <typename Number>
void Mailbox::commit(const Call& call, const log::Record& record, Tenancy<Number>& tenancy,
                     Standing standing) {
  const Lanes::Section section(lanes_, call.lane, Lanes::concern_of(record.after.head()));
  staging_.begin_between_all(call, record);
  put(tenancy, {Number{record.address}, standing});
  staging_.settle(call.lane);
}

// The barrier: rejects new requests, and waits for those in flight.
template <typename Number>
void Mailbox::shut_out(const Call& call, Head head, Tenancy<Number>& tenancy) {
  HeadNotes& notes = memory_.notes(head);
  notes.fencer = call.caller;
  notes.lane = call.lane;
  put(tenancy, {get(tenancy).number(), Standing::kFencing}, std::memory_order_seq_cst);
  lanes_.drain(Lanes::concern_of(head));
}

Status Mailbox::obstacle_to_attach(const Identity& agent) const {
  if (get(memory_.header().admitting) == 0 || !catch_up_.serves()) return Status::kNotReady;
  if (gate_.is_revoked(agent)) return Status::kBadKey;
  return get(memory_.policy(agent.head).banned).value() == 0 ? Status::kOk : Status::kBanned;
}

// This goes by the device's own count of words, since any host can raise the watershed.
bool Mailbox::must_await_sweep(Head head, DeviceTime now) {
  const Tenancy tenancy = get(memory_.head(head).tenancy);
  Incarnation& clear_through = memory_.notes(head).clear_through;
  if (get(memory_.head(head).stale) == 0) clear_through = tenancy.fenced_through();
  const Incarnation last = clear_through + kIncarnationsPerWrap;  // any later would reuse unswept low bits
  // The last may be the only party left to sweep, so it begins only once it can do that at once.
  return tenancy.number() + 1 == last ? has_leases(memory_, head, now) : tenancy.number() + 1 > last;
}

Status Mailbox::attach(const Call& call, const Identity& agent, const Attach& command, Answer& answer) {
  const Head head = agent.head;
  HeadRecord& record = memory_.head(head);
  const Tenancy before = get(record.tenancy);
  const log::Record entry = head_record(call, Op::kAttach, head, command.expect.number() + 1);
  const auto refuse = [&](Status status) { return note(call, entry, status); };

  if (const Status status = call.verdict(agent.role == Role::kAgent); status != Status::kOk) {
    return refuse(status);
  }
  if (before.is_live() && record.nonce == command.nonce) {
    refuse(Status::kMismatch);
    answer.append(before);
    return Status::kOk;
  }
  if (const Status status = obstacle_to_attach(agent); status != Status::kOk) return refuse(status);
  if (before != command.expect) return refuse(Status::kMismatch);
  if (must_await_sweep(head, call.now)) return refuse(Status::kUnswept);
  if (!memory_.back(head)) return refuse(Status::kNoMemory);
  if (before.is_live()) fence_head(call, head, FenceCause::kReattached);

  // Whoever bans the head now either stops this attach, or finds the new incarnation there to fence.
  const std::lock_guard policy_lock(control_.lock_of(memory_.layout().policy.at(raw(head))));
  if (const Status status = obstacle_to_attach(agent); status != Status::kOk) return refuse(status);
  for (uint8_t slot = 0; slot < kMaxSlots; ++slot) put(memory_.slot(head, Slot{slot}).tenancy, {});
  put(memory_.tokens(head).first_key, agent.key_generation);
  put(memory_.tokens(head).keyed, before.number() + 1);
  put(record.nonce, command.nonce);
  put(record.grace_until, {});
  put(record.heard_at, call.now);
  raise_to(memory_.header().heads_seen, raw(head) + 1);
  commit(call, entry, record.tenancy, Standing::kLive);
  answer.append(get(record.tenancy));
  return Status::kOk;
}

Status Mailbox::fence(const Call& call, const Fence& command) {
  const HeadRecord& record = memory_.head(command.head);
  const Tenancy tenancy = get(record.tenancy);
  log::Record entry = head_record(call, Op::kFence, command.head, command.incarnation);
  entry.cause = command.cause;

  const Status status = call.verdict(call.caller.is_manager() || call.caller.is_agent_of(command.head));
  if (status != Status::kOk) return note(call, entry, status);
  if (command.incarnation <= tenancy.fenced_through()) {
    note(call, entry, Status::kMismatch);
    return Status::kOk;
  }
  if (command.incarnation != tenancy.number() ||
      (command.cause == FenceCause::kSilence && !is_silent(call, command))) {
    return note(call, entry, Status::kMismatch);
  }
  const Identity agent{.key_generation = get(memory_.tokens(command.head).first_key), .head = command.head};
  if (command.cause == FenceCause::kKeyRevoked && command.beat == Fence::kIfRevoked &&
      !gate_.is_revoked(agent))
    return note(call, entry, Status::kMismatch);
  command.workers_only != 0 ? fence_workers(call, command.head)
                            : fence_head(call, command.head, command.cause);
  return Status::kOk;
}

bool Mailbox::is_silent(const Call& call, const Fence& command) {
  const HeadRecord& record = memory_.head(command.head);
  if (get(record.beat) != command.beat || gate_.may_have_shut_out(call.now)) return false;
  const DeviceTime grace = get(record.grace_until);
  // Workers stop beating for an agent that has come back and cannot resume, so that it can fence them. The
  // grace that it asked for as it stopped was only to wait for it.
  if (!call.caller.is_manager()) return grace <= call.now || !is_excuse(grace);
  return grace <= call.now && !spares_paused_workers(command.head, call.now);
}

// A holder that runs connects to each new server, or beats there. A token is the time of a connection.
bool Mailbox::has_unheard_holder(Head head) const {
  if (memory_.is_new()) return false;
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    const SlotRecord& record = memory_.slot(head, slot);
    const auto is_old = [this](const HeadTokens::Seat& seat) { return get(seat.latest.token) < started_; };
    if (get(record.tenancy).is_live() && get(record.owned) > 0 && !control_.has_stood_in(head, slot) &&
        std::ranges::all_of(memory_.tokens(head).workers[raw(slot)], is_old))
      return true;
  }
  return false;
}

// The workers of a stopped agent fall silent if they are paused, too. But only the dead have hung up, so the
// others get the whole grace, a step at a time. So do those that may have been paused since an earlier server
// had their links.
bool Mailbox::spares_paused_workers(Head head, DeviceTime now) {
  const Address address = memory_.layout().heads.at(raw(head));
  HeadRecord seen;
  control_.copy_out(address, room_of(seen));
  if (!has_worker_ || !has_stopped_agent(seen) || now >= seen.heard_at + kGrace) return false;
  const bool may_live = has_worker_(head, seen.tenancy.number()) ||
                        (seen.heard_at < started_ && seen.owned > 0) || has_unheard_holder(head);
  const std::lock_guard lock(control_.lock_of(address + offsetof(HeadRecord, grace_until)));
  DeviceTime& until = memory_.head(head).grace_until;
  if (may_live && get(until) == seen.grace_until)
    put(until, std::min(now + kGraceStep, seen.heard_at + kGrace));
  return may_live;
}

// Only their agent could know that they are dead.
void Mailbox::fence_workers(Call call, Head head) {
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    Tenancy<Epoch>& tenancy = memory_.slot(head, slot).tenancy;
    if (!get(tenancy).is_live()) continue;
    note_if_slot_may_live(memory_, Owner::holder(head, get(memory_.head(head).tenancy).number(), slot), true);
    shut_out(call, head, tenancy);
    if (clock_) call.now = clock_();
    finish_slot_fence(call, head, slot);
  }
}

void Mailbox::fence_head(Call call, Head head, FenceCause cause) {
  put(memory_.head(head).cause, raw(cause));
  shut_out(call, head, memory_.head(head).tenancy);
  // The head's requests may have succeeded since this one arrived.
  if (clock_) call.now = clock_();
  note_losses(call, head);
  finish_head_fence(call, head);
}

// The name is repeated because that of a long-lived worker may have left the log.
void Mailbox::note_losses(const Call& call, Head head) {
  const Incarnation incarnation = get(memory_.head(head).tenancy).number();
  for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
    const SlotRecord& record = memory_.slot(head, slot);
    if (!get(record.tenancy).is_live() || get(record.owned) == 0) continue;
    log::Record entry = call.record(Op::kWorkerLoss, Status::kOk, 0, get(record.owned));
    entry.after = Owner::holder(head, incarnation, slot);
    entry.epoch = raw(get(record.tenancy).number());
    note_name(call, entry.after, entry.epoch);
    note(call, entry, Status::kOk);
  }
}

void Mailbox::note_name(const Call& call, Owner worker, uint32_t epoch) {
  const Address label = memory_.layout().labels.at(Layout::slot_index(worker.head(), worker.slot()));
  for (uint32_t offset = 0; offset < sizeof(SlotLabel::name); offset += sizeof(uint64_t)) {
    const uint64_t piece = get(memory_.at<uint64_t>(label + offset));
    if (piece == 0) return;
    log::Record entry = call.record(Op::kWorkerName, Status::kOk, piece, offset);
    entry.after = worker;
    entry.epoch = epoch;
    note(call, entry, Status::kOk);
  }
}

void Mailbox::finish_head_fence(const Call& call, Head head) {
  HeadRecord& record = memory_.head(head);
  const Incarnation incarnation = get(record.tenancy).number();
  put(record.fenced_at, call.now);
  put(record.lost, census_.retire(head, call.now));
  put(record.fences, raw(incarnation));  // each is fenced once

  log::Record entry = head_record(call, Op::kFence, head, incarnation);
  entry.cause = static_cast<FenceCause>(record.cause);
  entry.length = record.lost;
  commit(call, entry, record.tenancy, Standing::kFenced);
}

Status Mailbox::open_slot(const Call& call, const SlotCommand& command) {
  const log::Record entry = slot_record(call, Op::kOpenSlot, command);
  const Status status = call.verdict(call.caller.role == Role::kAgent);
  if (status != Status::kOk) return note(call, entry, status);

  SlotRecord& slot = memory_.slot(call.caller.head, command.slot);
  const Tenancy before = get(slot.tenancy);
  if (before.is_live() || command.epoch <= before.number()) {
    note(call, entry, Status::kMismatch);
    return before == Tenancy(command.epoch, Standing::kLive) ? Status::kOk : Status::kMismatch;
  }
  if (get(slot.owned) != 0) return note(call, entry, Status::kUnswept);
  if (before.standing() == Standing::kFenced) mark_unfinished_offers(entry.after);
  note_name(call, entry.after, raw(command.epoch));
  commit(call, entry, slot.tenancy, Standing::kLive);
  return Status::kOk;
}

// A record names a slot and no epoch, so its next worker would seem to be at work on what the last one left.
void Mailbox::mark_unfinished_offers(Owner slot) {
  const Region<OfferState>& offers = memory_.layout().offers;
  for (uint64_t record = 0; record < get(memory_.header().heads_seen) * kOffersPerHead; ++record) {
    OfferState& state = memory_.at(offers, record);
    const OfferState seen = get(state);
    if (seen.party() != slot.bits() ||
        (seen.stage() != OfferStage::kWriting && seen.stage() != OfferStage::kTaken))
      continue;
    const std::lock_guard lock(control_.lock_of(offers.at(record)));
    if (get(state) == seen) put(state, seen.abandoned());
  }
}

Status Mailbox::fence_slot(const Call& call, const Identity& who, const SlotCommand& command,
                           Answer& answer) {
  const log::Record entry = slot_record(call, Op::kFenceSlot, command);
  const bool stands_in =
      who.role == Role::kWorker && who.purpose == Purpose::kWatch && who.slot != command.slot;
  const Status status = call.verdict(who.role == Role::kAgent || stands_in);
  if (status != Status::kOk) return note(call, entry, status);
  // It may not have heard yet that the agent is back.
  if (stands_in && get(memory_.head(who.head).grace_until) == DeviceTime())
    return note(call, entry, Status::kMismatch);

  SlotRecord& slot = memory_.slot(call.caller.head, command.slot);
  if (get(slot.tenancy) == Tenancy(command.epoch, Standing::kLive)) {
    note_if_slot_may_live(memory_, entry.after, command.may_live != 0);
    shut_out(call, call.caller.head, slot.tenancy);
    finish_slot_fence(call, call.caller.head, command.slot);
  } else {
    note(call, entry, Status::kMismatch);
    if (command.epoch > get(slot.tenancy).number()) return Status::kMismatch;
  }
  answer.append(SlotRecord{get(slot.tenancy), get(slot.owned)});
  return Status::kOk;
}

void Mailbox::finish_slot_fence(const Call& call, Head head, Slot slot) {
  SlotRecord& record = memory_.slot(head, slot);
  log::Record entry = slot_record(call, Op::kFenceSlot, {get(record.tenancy).number(), slot});
  entry.after = Owner::holder(head, get(memory_.head(head).tenancy).number(), slot);
  entry.cause = FenceCause::kWorkerGone;
  entry.length = get(record.owned);
  keep_slots_lease(memory_, entry.after);
  commit(call, entry, record.tenancy, Standing::kFenced);
}

Status Mailbox::ring(const Call& call, Head head) {
  return note(call, head_record(call, Op::kRing, head, {}), call.standing);
}

// The killed lane still held the head's lock, so no later command has changed the tenancy.
bool Mailbox::is_committed(const log::Record& record) const {
  const Head head = record.after.head();
  const Standing standing =
      record.op == Op::kAttach || record.op == Op::kOpenSlot ? Standing::kLive : Standing::kFenced;
  if (record.op == Op::kAttach || record.op == Op::kFence) {
    return memory_.head(head).tenancy == Tenancy(Incarnation{record.address}, standing);
  }
  return memory_.slot(head, record.after.slot()).tenancy == Tenancy(Epoch{record.address}, standing);
}

void Mailbox::finish_fences(DeviceTime now) {
  for (Head head{}; raw(head) < memory_.header().heads_seen; head = head + 1) {
    const Call call{memory_.notes(head).lane, memory_.notes(head).fencer, now};
    if (memory_.head(head).tenancy.standing() == Standing::kFencing) finish_head_fence(call, head);
    for (Slot slot{}; raw(slot) < kMaxSlots; slot = slot + 1) {
      if (memory_.slot(head, slot).tenancy.standing() == Standing::kFencing)
        finish_slot_fence(call, head, slot);
    }
  }
}

}  // namespace tenure::device
