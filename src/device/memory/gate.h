// Who is let in, and whether a session still stands when its request arrives.
#pragma once

#include "core/protocol/testimony.h"
#include "device/memory/lanes.h"
#include "device/memory/memory.h"

namespace tenure::device {

struct GateVerdict {
  Status status = Status::kOk;
  FenceCause cause = FenceCause::kNone;
};

class Gate {
 public:
  Gate(Memory& memory, Lanes& lanes) : memory_(memory), lanes_(lanes) {}

  // kFenced: it is a twin, or has had answers that the memory has lost. The caller must fence its
  // incarnation.
  Admission admit(const Identity& identity, const Hail& hail);
  // kMismatch: the memory has lost something that the agent's workers were told. The caller must fence its
  // incarnation.
  GateVerdict hear(const Session& agent, std::span<const Testimony> testimonies);
  DeviceId device_id() const { return get(memory_.superblock().info.id); }

  // kOk stays true to the end of the caller's section, as far as any fence or newer session can tell.
  GateVerdict check(const Session& session, Op op) const;

  bool is_revoked(const Identity& identity) const {
    return identity.key_generation < get(memory_.policy(identity.head).key_floor).value();
  }
  // kFenced unless the identity's incarnation, and a worker's slot, are live.
  GateVerdict check_tenancy(const Identity& identity) const;
  bool awaits_agent(const Identity& who) const;

  void note_shut_out(DeviceTime now) { put(shut_out_until_, now + 3s); }
  // Whether a host's silence may be the server's own doing.
  bool may_have_shut_out(DeviceTime now) const { return now < get(shut_out_until_); }

 private:
  static constexpr size_t kPurposes = raw(Purpose::kService) + 1;
  static constexpr size_t kParties = kMaxSlots + 1;  // of a head: its workers, and then its agent
  uint64_t& newest_serial(const Identity& who) const {
    const size_t party = raw(who.head) * kParties + (who.role == Role::kWorker ? raw(who.slot) : kMaxSlots);
    return serials_[party * kPurposes + raw(who.purpose)];
  }
  HeadTokens::Seat* seat_of(const Identity& who) const;
  uint32_t& answers_to(const Identity& worker, Purpose purpose) const {
    return memory_.tokens(worker.head).answers[raw(worker.slot)][raw(purpose)];
  }
  bool stripes_account_for(const Identity& worker, const Greeting& greeting) const;
  Admission join_trunk(Session session, const HeadTokens::Seat& trunk, const Greeting& greeting) const;
  bool has_lost_answers(const Identity& worker, const Greeting& greeting) const;
  bool has_lost(const Identity& agent, const Testimony& testimony) const;

  Memory& memory_;
  Lanes& lanes_;
  SparseArray<uint64_t> serials_{kMaxHeads * kParties * kPurposes};
  std::array<Incarnation, kMaxHeads> heard_{};  // for which each head's agent has testified since this start
  DeviceTime shut_out_until_{};
  alignas(kLineBytes) std::mutex admitting_;
  uint64_t sessions_ = 0;
};

}  // namespace tenure::device
