#include "bench/scratch.h"

#include <unistd.h>

#include <thread>

#include "core/config/config.h"

namespace tenure::bench {

namespace fs = std::filesystem;

Scratch::Scratch(const fs::path& keep) {
  if (keep.empty()) {
    std::string name = fs::temp_directory_path() / "tenure-bench-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw_errno("cannot make " + name);
    path_ = name;
  } else {
    if (!fs::create_directories(keep)) {
      throw std::invalid_argument(keep.string() + " exists; give --keep a new folder");
    }
    path_ = fs::absolute(keep);
  }
  PipeEnds ends = make_pipe();
  lifeline_ = std::move(ends.writing);
  janitor_.emplace(
      std::vector<std::string>{cluster::own_executable(), "--janitor", std::to_string(ends.reading.get()),
                               keep.empty() ? "--dir" : "--keep", path_},
      cluster::ChildOptions{.output = "/dev/null",
                            .keep = {ends.reading.get()},
                            .own_session = true,
                            .die_with_parent = false});
}

Scratch::~Scratch() {
  lifeline_ = {};
  if (janitor_) janitor_->wait();
}

void run_janitor(int lifeline, const fs::path& folder, bool keep) {
  const pid_t parent = getppid();
  char none = 0;
  checked(read(lifeline, &none, 1), "cannot wait for the run to end");
  // The daemons of a run that was killed may not have died yet, and could make their files again.
  std::this_thread::sleep_for(20ms);
  if (getppid() != parent) std::this_thread::sleep_for(500ms);
  if (fs::exists(folder / cluster::kConfigFile)) cluster::release_memory(cluster::load_config(folder));
  if (!keep) fs::remove_all(folder);
}

}  // namespace tenure::bench
