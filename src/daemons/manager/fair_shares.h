// A manager's part in sharing a full pool: it reads what the workers want, and carries out the RoomPlanner's
// plan. It sends nothing while nobody wants more, and whatever it wrote lapses within a second.
#pragma once

#include "control/pool/fair_level.h"
#include "control/pool/replicas.h"
#include "control/pool/shares.h"
#include "core/protocol/fairness.h"
#include "daemons/manager/room_planner.h"

namespace tenure::manager {

class FairShares {
 public:
  using Polls = std::function<std::vector<control::Heads>()>;

  // Notifies `policy_due` when a quota should be moved. The references must outlive it.
  FairShares(Runtime& runtime, control::Replicas& replicas, const control::Policy& policy, Polls polls,
             Signal& policy_due);

  void set_weights(control::Weights weights) { weights_ = std::move(weights); }
  // The heads that lately wanted their quota on one device.
  control::QuotaWants quota_wants() const;

 private:
  struct Reading {
    control::Heads heads;
    std::vector<SlotRecord> slots;
    std::map<Head, FairRecord> records;  // of some heads
  };
  struct QuotaWant {
    DatedCount want;
    BlockCount blocks = 0;
    Instant seen;
  };

  Task<> run();
  bool is_needed() const;
  Task<> play_round();
  Task<Reading> read(size_t device, bool every_record);
  void note_quota_wants(const std::vector<Reading>& readings);
  PoolUsage usage_in(const std::vector<Reading>& readings) const;
  Task<bool> take_turn(size_t device, const control::Heads& heads);
  Task<bool> carry_out(size_t device, const Reading& reading, const DevicePlan& plan);

  Runtime& runtime_;
  control::Replicas& replicas_;
  const control::Policy& policy_;
  const Polls polls_;
  Signal& policy_due_;
  control::Weights weights_;
  RoomPlanner planner_;
  bool keeping_ = false;  // the last plan kept room or asked for some
  DatedCount turn_;
  std::map<std::pair<size_t, Head>, uint64_t> ceilings_;  // as last written or seen, by device and head
  std::map<Head, QuotaWant> quota_wants_;
  Task<> task_;
};

}  // namespace tenure::manager
