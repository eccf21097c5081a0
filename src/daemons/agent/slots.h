// Keeps one incarnation's slots on one device in step with the host's living workers.
//
// It relies on nothing but the saved seats: each step reads the slot records and sends what they lack, so a
// lost reply or a restart needs no handling of its own.
#pragma once

#include "control/pool/sweep.h"
#include "daemons/agent/context.h"

namespace tenure::agent {

class Slots {
 public:
  Slots(AgentContext& context, const Layout& layout, Channel& commands, Channel& bulk);

  // Notes there which worker each slot's next epoch is for. The slots are opened only once that is saved, so
  // that the agent can tell after a restart.
  std::vector<Slot> seat_newcomers(State& next) const;
  void set_resting(bool resting) { resting_ = resting; }
  void members_changed() {
    testified_on_ = 0;  // a worker may have woken, read its last answer and ended
    due_.notify();
  }
  // The epoch that is open for this worker, if one is.
  std::optional<Epoch> epoch_of(Slot slot, Use use) const;
  // Whether the slot could be opened at once.
  bool is_clean(Slot slot) const;
  Status obstacle() const { return obstacle_; }

 private:
  Task<> reconcile_for_ever();
  Task<Status> reconcile();
  Task<Status> testify(DeviceTime start);
  Task<> sweep_for_ever();
  // Without one, the agent cannot tell whether that epoch's worker lives.
  bool has_seat(Slot slot, Epoch epoch) const;
  std::bitset<kMaxSlots> unswept() const;

  AgentContext& context_;
  const Layout& layout_;
  Channel& commands_;
  Channel& bulk_;
  const Head head_;
  const DeviceIndex device_;
  std::array<Use, kMaxSlots> labelled_{};  // whose name each slot is known to have
  std::array<SlotRecord, kMaxSlots> records_{};
  std::bitset<kMaxSlots> sweeping_;  // not reopened meanwhile: a new worker's words would look the same
  uint64_t testified_on_ = 0;        // the link of `commands_`
  Status obstacle_ = Status::kOk;
  bool resting_ = false;
  bool has_read_ = false;
  Signal due_;
  Signal sweep_due_;
  Task<> reconciler_;
  Task<> sweeper_;
};

}  // namespace tenure::agent
