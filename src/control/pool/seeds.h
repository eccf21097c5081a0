// What a daemon's own files add to the memberships of the pool-wide cache. No seed outranks a command, and
// none depends on when or in which order files were written.
#pragma once

#include "core/config/config.h"
#include "core/protocol/member_setting.h"

namespace tenure::control {

class Seeds {
 public:
  // Reads the `members.json` that version 0.5.1 left in `folder`, which may have the only record of an end.
  explicit Seeds(const cluster::Path& folder);

  MemberSettings of_a_device(const cluster::Config& config) const;
  // A manager's file has never admitted anybody, so it may lag without anyone's notice. It only ends
  // memberships, and not by a `false` that it already had under 0.5.1, which an edit may have overruled.
  MemberSettings of_a_manager(const cluster::Config& config) const;

 private:
  MemberSettings edits() const;

  MemberSettings kept_;  // what the file last said under 0.5.1. The rank is 0 unless that was an edit
};

}  // namespace tenure::control
