// An agent's run folder: its saved state, a file for each worker to lock, and one for each slot's
// testimonies. See docs/formats/agent.md.
#pragma once

#include "client/agent_link/testimony_file.h"
#include "core/base/system.h"
#include "daemons/agent/state.h"

namespace tenure::agent {

// `boot` tells one boot from another, in case the folder outlives one. Parsing gives an empty state for
// another boot or head, and throws std::runtime_error for what it cannot read.
std::string format_state(const State& state, Head head, std::string_view boot);
State parse_state(std::string_view text, Head head, std::string_view boot);

class RunFolder {
 public:
  // Makes it if need be, and locks it. Throws if another agent has it.
  RunFolder(std::filesystem::path folder, Head head);

  // The saved state, caught up with the files of living workers. Removes the files of all but members.
  // A worker whose file is gone may live or not, and has no seats in it.
  State load();
  void save(const State& state);  // throws std::system_error

  // Whether the folder has been removed, as a logout can do to /dev/shm.
  bool is_gone() const;
  // Makes it again, with `state`. The workers' files cannot be put back, since their locks are on the old
  // ones.
  void restore(const State& state);
  // What keeps workers from joining, or from outliving a restart of the agent. Empty if nothing does.
  std::string problem(const State& state) const;

  // The file that the worker must lock to show that it lives.
  Fd make_lock(Use use);  // opened anew, so that a lock on it goes with the worker
  bool is_locked(Use use) const;
  const Fd& file_of(Use use) const { return locks_.at(use).file; }
  void remove_lock(Use use);
  // The file in which the host's workers mark the permits of dropped claims.
  const Fd& permits() const { return permits_; }

  // Records beside which socket the cache's keeper serves, and returns the last such, if there was one.
  std::filesystem::path note_cache_socket(const std::filesystem::path& socket) const;

  // The file stays when its worker ends, and the slot's next worker takes it over.
  Fd open_testimonies(Slot slot);
  // Null if the slot has had no worker that testifies.
  Testimonies* testimonies(Slot slot) const { return testimonies_[raw(slot)].get(); }

 private:
  struct WorkerFile {
    Fd file;
    State part;  // as last written there
  };

  std::filesystem::path lock_path(Use use) const;
  std::filesystem::path testimony_path(Slot slot) const;
  State read_part(Use use) const;

  const std::filesystem::path folder_;
  const Head head_;
  const std::string boot_;
  Fd own_lock_;
  const Fd permits_;
  // Kept open, so that neither a shortage of descriptors nor `rm` looks like a death.
  std::map<Use, WorkerFile> locks_;
  std::array<std::shared_ptr<Testimonies>, kMaxSlots> testimonies_;
};

}  // namespace tenure::agent
