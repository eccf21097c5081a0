// The commands that begin and end incarnations and slots' epochs. One runs at a time for each head.
//
// Each commits by one store to a Tenancy, just after its record is staged. A repeat changes nothing: it is
// answered kOk but logged as kMismatch, so that the log has one successful record for each change.
#pragma once

#include "device/memory/catch_up.h"
#include "device/memory/control_area.h"
#include "device/memory/gate.h"

namespace tenure::device {

class Mailbox {
 public:
  using Bell = decltype(DeviceOptions::ring);
  using Clock = decltype(DeviceOptions::clock);
  using HasWorker = decltype(DeviceOptions::has_worker);

  Mailbox(Memory& memory, Lanes& lanes, Staging& staging, Census& census, const ControlArea& control,
          const Gate& gate, const CatchUp& catch_up, Bell bell, Clock clock, HasWorker has_worker,
          DeviceTime started);

  // REQUIRES: not in a section, and room for two records.
  GateVerdict run(Call call, const Session& session, Op op, ByteView payload, Answer& answer);

  // After a kill: whether a staged record's command committed, and then the fences that had only begun.
  bool is_committed(const log::Record& record) const;
  void finish_fences(DeviceTime now);

 private:
  Status attach(const Call& call, const Identity& agent, const Attach& command, Answer& answer);
  Status obstacle_to_attach(const Identity& agent) const;
  bool must_await_sweep(Head head, DeviceTime now);
  Status fence(const Call& call, const Fence& command);
  bool is_silent(const Call& call, const Fence& command);
  bool has_unheard_holder(Head head) const;
  bool spares_paused_workers(Head head, DeviceTime now);
  void fence_head(Call call, Head head, FenceCause cause);
  void note_losses(const Call& call, Head head);
  void note_name(const Call& call, Owner worker, uint32_t epoch);
  void finish_head_fence(const Call& call, Head head);
  Status open_slot(const Call& call, const SlotCommand& command);
  void mark_unfinished_offers(Owner slot);
  Status fence_slot(const Call& call, const Identity& who, const SlotCommand& command, Answer& answer);
  void finish_slot_fence(const Call& call, Head head, Slot slot);
  void fence_workers(Call call, Head head);
  Status ring(const Call& call, Head head);

  template <typename Number>
  void shut_out(const Call& call, Head head, Tenancy<Number>& tenancy);
  template <typename Number>
  void commit(const Call& call, const log::Record& record, Tenancy<Number>& tenancy, Standing standing);
  Status note(const Call& call, log::Record record, Status result);

  Memory& memory_;
  Lanes& lanes_;
  Staging& staging_;
  Census& census_;
  const ControlArea& control_;
  const Gate& gate_;
  const CatchUp& catch_up_;
  Bell bell_;
  Clock clock_;
  HasWorker has_worker_;
  const DeviceTime started_;
  SparseArray<SpinLock> heads_{kMaxHeads};
};

}  // namespace tenure::device
