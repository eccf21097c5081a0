// One change of the policy, from the first reading of the devices until it is complete.
#pragma once

#include "control/pool/question.h"

namespace tenure::control {

struct Unreached {
  DeviceIndex device{};
  Status why = Status::kBroken;
};

struct ChangeOutcome {
  std::vector<Unreached> unreached;
  bool recorded = false;    // some device has it, so managers finish it when the others return
  bool saved = false;       // most managers' disks have it too, or it needs none
  bool unallotted = false;  // a quota that the devices' allotments may not follow yet
  bool unhindered = false;  // every device, and enough managers, have answered so far
  bool replaced = false;    // another change of that setting has outranked it, so it has ended
  // While it waits for managers: how many must answer, and how many have.
  unsigned managers_needed = 0;
  unsigned managers_heard = 0;
  Duration lag{};  // how long a reading of the devices steadily takes

  bool complete() const { return unreached.empty() && saved && !unallotted; }
  std::string shortfall() const;  // for a user: why it is not complete, and what happens next
};

// A change acts once: it has one counter, and never writes again over another that has outranked it.
struct Change {
  using Copies = std::vector<Replica>;
  // It runs after each reading of the devices, and must leave alone a policy that is as it wants.
  using Edit = std::function<void(Policy&, const Copies&)>;

  // What needs no manager: a fence, or a larger value under `setting`'s old counter, until that is numbered.
  Edit at_once;
  std::function<Setting&(Policy&)> setting;
  // Its word, for a counter that no earlier change can have.
  std::function<Setting(Setting held, const Copies&, uint32_t counter)> numbered;
  bool builds_on_held = false;  // so any other value that gets there first replaces it
  Edit afterwards;
  // A fence that the policy does not bring about on that device.
  std::function<std::optional<Fence>(size_t device, const Replica&)> fence_missing;
  Replicas::Veto veto;
  std::vector<Head> limited;  // the heads whose quota it changes
  bool needs_managers = true;
  bool needs_policy = true;  // false: new memory may carry it, and may be waiting for it
};

// Ends once `outcome` is complete or replaced, and keeps it true until then.
Task<bool> pursue(Replicas& replicas, Change change, ChangeOutcome& outcome);

}  // namespace tenure::control
