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
           std::function<bool()> is_far, Runtime::Callback changed)
      : router_(router),
        demand_(demand),
        share_(share),
        debt_(debt),
        survey_(survey),
        is_far_(std::move(is_far)),
        changed_(std::move(changed)) {}

  void look_soon();
  // The worker has something to say, so its next look is not put off.
  void unsettle();
  // Loads the figures now, unless that was just done.
  void glance();
  void close();

 private:
  void plan_look(Instant due);
  void look();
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
  Runtime::Timer next_look_;
  bool look_is_put_off_ = false;
  std::array<Task<>, kMaxDevices> looks_;
  DeviceSet failed_;  // their last look did
  bool closed_ = false;
};

}  // namespace tenure::worker
