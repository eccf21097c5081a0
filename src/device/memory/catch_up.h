// A device that starts cannot tell how old its policy is. So it lets nobody attach or touch a block until
// enough managers have brought theirs, and nobody while the policy names another server. It takes beats
// meanwhile, and keeps its claims.
#pragma once

#include "core/protocol/roll.h"
#include "device/memory/control_area.h"

namespace tenure::device {

class CatchUp {
 public:
  CatchUp(Memory& memory, const ControlArea& control, Staging& staging, const DeviceOptions& options);

  bool serves() const { return readiness_ == Readiness::kCaughtUp; }
  // For a worker that connects. kBroken: ask again soon, since a start's wait is usually short. Call it for
  // every connection: the first dates the start.
  Status verdict_on_workers(DeviceTime now);
  // Makes it wait as after a start. Safe from any thread.
  void wait_again();
  // Call after each store or CAS of a manager, before it is answered.
  void review();
  // Safe from any thread.
  void set_file(DeviceFile file);

 private:
  uint64_t& word_at(size_t offset) const;
  DeviceFile file() const;
  bool is_named(Setting name) const;
  bool is_answered(const Roll& roll) const;
  void follow_address();
  void ask();
  void take_name(Setting held);
  void show(Readiness readiness);

  Memory& memory_;
  const ControlArea& control_;
  Staging& staging_;
  Roll& roll_;
  const bool is_in_a_pool_;
  const Address name_;
  const std::function<void(std::optional<Head>)> ring_;
  std::atomic<Readiness> readiness_ = Readiness::kCaughtUp;
  alignas(kLineBytes) std::mutex reviewing_;
  std::atomic<DeviceTime> first_call_{};
  ServerName own_;
  uint64_t chance_;
  uint32_t asked_ = 0;
  uint64_t rung_for_ = 0;  // the latest question of which the managers were told
};

}  // namespace tenure::device
