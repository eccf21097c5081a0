// Child processes.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/base/units.h"

namespace tenure::cluster {

struct ChildOptions {
  std::filesystem::path output;      // stdout and stderr are appended here; empty: ours
  std::vector<int> keep;             // the other descriptors that the child inherits, under the same numbers
  bool own_session = false;          // out of reach of the terminal's signals
  bool own_group = false;            // likewise, but scheduled as one of our session
  bool die_with_parent = true;       // killed when the *thread* that started it ends
  const cpu_set_t* cores = nullptr;  // where it may run; null: where we may
  mode_t output_mode = 0600;         // if that file is new
};

// Destroying one kills it and waits.
class Child {
 public:
  // argv[0] is looked up in PATH. The child has no stdin and blocks no signal. Throws if it cannot be run.
  explicit Child(const std::vector<std::string>& argv, const ChildOptions& options = {});
  Child(Child&& other) noexcept;
  Child& operator=(Child other) noexcept;
  ~Child();

  pid_t pid() const { return pid_; }
  void signal(int number);     // nothing, once it has ended
  void let_go() { pid_ = 0; }  // it runs on, though this is destroyed

  // How it ended, as a shell tells it: the exit code, or 128 + the signal. Empty while it runs.
  std::optional<int> poll();
  std::optional<int> wait_for(Duration patience);
  int wait();

 private:
  void reap(int flags);

  pid_t pid_ = 0;
  std::optional<int> status_;
};

// This program's file; and after an upgrade, the file that has replaced it.
std::filesystem::path own_executable();

}  // namespace tenure::cluster
