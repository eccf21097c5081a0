// Gives peers milestones of how far the device has got, and learns from theirs that it has been rolled back.
//
// A milestone is a time. The memory keeps the latest that was given, and the pauses in which none was. So a
// true milestone that lies after the first or inside the second comes from a past that this memory has lost.
#pragma once

#include "device/memory/memory.h"
#include "device/memory/sync.h"

namespace tenure::device {

class Progress {
 public:
  Progress(Memory& memory, const Key& key, DeviceTime now);

  Milestone milestone(DeviceTime now);
  // Agents get one with each beat, so theirs are the recent ones.
  Milestone beat_milestone(DeviceTime now);

  // The first call begins the wait for a milestone. However long the start took, no agent could show one
  // before.
  void begin_wait(DeviceTime now);
  // If the device is behind the milestone, its memory loses its identity, and nothing more is served from it.
  // Once workers have been let in, that would cost claims that were made since, so it returns the loss
  // instead. `beating`: the head whose agent shows it, on its connection for beats.
  struct LateLoss {
    DeviceTime start;  // the first after the restore, or else the latest
    bool may_lack_a_start =
        false;  // the milestone is from the future, as when a machine is restored while it runs
  };
  std::optional<LateLoss> judge(const Milestone& shown, Role role, std::optional<Head> beating);
  // Whether the device has only just started, and too few agents have yet shown a milestone.
  bool is_in_doubt(DeviceTime now) const { return now < get(header_.in_doubt_until); }
  bool has_just_started(DeviceTime now) const { return now < get(header_.restart); }
  // Workers do not wait where no agent has had a milestone, since none could end the doubt.
  bool holds_up_workers(DeviceTime now) const { return had_beat_milestones_ && is_in_doubt(now); }

 private:
  Milestone sign(DeviceTime at) const;

  const Memory& memory_;
  Superblock& superblock_;
  const Key key_;
  const DeviceId id_;
  const DeviceTime started_;
  const bool had_beat_milestones_ = superblock_.has_beat_milestones != 0;
  const bool is_new_;
  ControlHeader& header_;
  std::once_flag wait_began_;
  std::mutex counting_;
  std::bitset<kMaxHeads> unheard_;  // the witnesses that have shown no milestone yet
  const size_t witnesses_ = unheard_.count();
};

}  // namespace tenure::device
