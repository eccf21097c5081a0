// Stores the worker's record for the managers, and loads the figures that they work out. Each such exchange
// is a look.
#pragma once

#include "client/worker/back/debt.h"
#include "client/worker/back/survey.h"

namespace tenure::worker {

class Reporter {
 public:
  // `changed` runs when new figures have come, or have lapsed.
  Reporter(const Router& router, Demand& demand, FairShare& share, Debt& debt, Survey& survey,
           std::function<bool()> is_far, Runtime::Callback changed);

  void look_soon();
  // The worker has something to say, so its next look is not put off.
  void unsettle();
  // Loads the figures now, unless that was just done.
  void glance();
  // A settled worker looks so seldom that its share may have risen long since.
  bool is_behind() const { return look_is_put_off_ && !closed_; }
  Task<> catch_up(Instant end);
  void close();

 private:
  void plan_look(Instant due);
  void look();
  size_t home() const { return home_of(router_.grant().head, router_.devices()); }
  WorkerRecord::Mood mood_of(const WorkerRecord& record) const;
  bool leaves_out_a_device(const Figures& figures);
  void look_at_home(const std::optional<WorkerRecord>& record);
  WorkerRecord next_record();
  Task<> look_on(size_t device, std::optional<WorkerRecord> record);

  const Router& router_;
  Runtime& runtime_ = router_.runtime();
  Demand& demand_;
  FairShare& share_;
  Debt& debt_;
  Survey& survey_;
  const std::function<bool()> is_far_;
  const Runtime::Callback changed_;

  Instant looked_at_ = Instant::min();
  Instant loaded_at_ = Instant::min();
  Instant rests_until_ = Instant::min();  // its looks send nothing, while it stays quiet
  uint16_t untold_ = 0;                   // the flags of those
  Runtime::Timer next_look_;
  bool look_is_put_off_ = false;
  std::array<Task<>, kMaxDevices> looks_;
  DeviceSet failed_;  // their last look did
  bool closed_ = false;
};

}  // namespace tenure::worker
