// Replaces a cluster's keys in the admin folder and the machines' folders, in stages. Only files change here.
//
// The files alone say which stage a rotation is in, so one that was interrupted goes on where it stopped. In
// every stage, any mixture of that stage's files and those of the stage before works together.
#pragma once

#include "core/config/config.h"

namespace tenure::cluster {

class KeyRotation {
 public:
  enum class Stage : uint8_t {
    kNone,
    kAdding,     // devices' folders have the next root beside the old one
    kSwitching,  // managers' and hosts' keys derive from the next root
    kRetiring,   // devices' folders have the next root alone
  };

  // `config` is the admin folder's. The caller must hold an Editor while it calls advance().
  explicit KeyRotation(const Config& config) : config_(config) {}

  Stage stage() const;
  // Writes the files of the next stage. Call it only once every daemon has taken up those of this one.
  void advance();

  // REQUIRES: a rotation is under way.
  Key old_root() const;
  Key new_root() const;
  // The root from which a host that is added now gets its key.
  Key root_of_hosts() const;

 private:
  void restore_managers_key() const;
  void switch_keys() const;
  void retire_old_root() const;

  const Config& config_;
};

}  // namespace tenure::cluster
