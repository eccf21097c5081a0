// What a daemon's cluster.toml last said of the pool-wide cache's members. Only a file that follows
// another is an edit, so one that a machine was set up with orders nothing, however old it is.
#pragma once

#include "core/config/config.h"
#include "core/protocol/member_edit.h"

namespace tenure::control {

// In milliseconds since 1970. It is 0 if there is no such file, or its file system does not say.
uint64_t made_at(const cluster::Path& file);

class MembersFile {
 public:
  // `folder` is the daemon's disk. It does without one that it cannot read or write. If that has no members
  // yet, a cluster.toml that is newer than `first_ran` has replaced the one that the machine was set up with.
  explicit MembersFile(const cluster::Path& folder, uint64_t first_ran = 0);

  // Returns the last edit that it has seen for each host.
  MemberEdits follow(const cluster::Config& config);
  bool save() const;  // false if the disk has failed
  bool operator==(const MembersFile&) const = default;

 private:
  const cluster::Path file_;
  MemberEdits hosts_;     // with no time, if it has seen no edit
  uint64_t written_ = 0;  // the time of the last cluster.toml
  bool has_followed_ = false;
};

}  // namespace tenure::control
