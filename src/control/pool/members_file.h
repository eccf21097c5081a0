// What a daemon's cluster.toml last said of the pool-wide cache's members. Only a difference from that is an
// edit, so a file that a machine was set up with orders nothing, however old it is.
#pragma once

#include "core/config/config.h"
#include "core/protocol/member_edit.h"

namespace tenure::control {

class MembersFile {
 public:
  // `folder` is the daemon's disk. It does without one that it cannot read or write.
  explicit MembersFile(const cluster::Path& folder);

  // Returns the last edit that it has seen for each host.
  MemberEdits follow(const cluster::Config& config);
  bool save() const;  // false if the disk has failed
  bool operator==(const MembersFile&) const = default;

 private:
  const cluster::Path file_;
  MemberEdits hosts_;     // with no time, if it has seen no edit
  uint64_t written_ = 0;  // the time of the last cluster.toml
};

}  // namespace tenure::control
