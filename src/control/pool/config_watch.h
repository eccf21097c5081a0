// Tells a daemon when cluster.toml has changed, as when a device or a host is added.
#pragma once

#include <spdlog/spdlog.h>

#include "control/pool/members_file.h"
#include "core/config/config.h"
#include "core/config/config_file.h"
#include "core/net/side_thread.h"

namespace tenure::control {

class ConfigWatch {
 public:
  // For a daemon that has a copy of the policy. `merge` is called at the start, and after each change.
  struct Members {
    cluster::Path disk;
    std::function<void(const MemberEdits&)> merge;
    uint64_t first_ran;  // see MembersFile
  };

  ConfigWatch(net::Loop& loop, cluster::Config config, std::function<void(const cluster::Config&)> changed,
              Members members = {})
      : dir_(config.dir),
        changed_(std::move(changed)),
        merge_(std::move(members.merge)),
        last_(std::move(config)),
        disk_(loop) {
    if (merge_) {
      saved_.emplace(members.disk, members.first_ran);
      saver_.emplace(loop);
      merge_(members_.emplace(*saved_).follow(last_));
    }
    looking_ = look(loop).in_background();
  }

 private:
  struct Change {
    cluster::Config config;
    MemberEdits edits;
  };

  Task<> look(net::Loop& loop) {
    for (;;) {
      if (members_ && saver_ && members_ != saved_ && !saving_.running())
        saving_ = save(*saver_, *members_).in_background();
      co_await sleep(loop, 500ms);
      Task<std::optional<Change>> reading = disk_.run([this] { return read_if_changed(); });
      const std::optional<Change> change = co_await reading;
      try {
        if (change) changed_(change->config);
        if (change && merge_) merge_(change->edits);
      } catch (const std::exception& error) {
        warn(error.what());
      }
    }
  }

  Task<> save(net::SideThread& saver, MembersFile members) {
    Task<bool> writing = saver.run([members] { return members.save(); });
    const bool is_written = co_await writing;
    if (is_written) saved_.emplace(members);
  }

  // A new file may have the old one's time, or its text if it ends a membership for the second time. The
  // first look always loads, since the file may have changed while the daemon was starting.
  std::optional<Change> read_if_changed() {
    try {
      std::error_code gone;
      const auto time = last_write_time(dir_ / cluster::kConfigFile, gone);  // never later than the text
      std::string text = read_file(dir_ / cluster::kConfigFile);
      std::optional<Change> change;
      if (text != text_ || (members_ && time != time_)) {
        cluster::Config config = cluster::parse_config(dir_, text);
        check_edit(last_, config);
        last_ = std::move(config);
        change = {last_, members_ ? members_->follow(last_) : MemberEdits()};
      }
      text_ = std::move(text);
      time_ = time;
      failure_.clear();
      return change;
    } catch (const std::exception& error) {
      if (std::exchange(failure_, error.what()) != error.what()) warn(failure_);
      return std::nullopt;
    }
  }

  static void warn(const std::string& why) { spdlog::warn("keeping the configuration as it was: {}", why); }

  const cluster::Path dir_;
  const std::function<void(const cluster::Config&)> changed_;
  const std::function<void(const MemberEdits&)> merge_;
  cluster::Config last_;  // these five are the side thread's while it reads
  std::optional<MembersFile> members_;
  std::optional<std::string> text_;
  std::filesystem::file_time_type time_;
  std::string failure_;
  net::SideThread disk_;
  std::optional<MembersFile> saved_;
  std::optional<net::SideThread> saver_;  // its disk may hang while cluster.toml's is well
  Task<> saving_;
  Task<> looking_;
};

}  // namespace tenure::control
