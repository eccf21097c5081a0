// The processes of a run. Each dies with the thread that started it.
#pragma once

#include <csignal>
#include <map>

#include "bench/cores.h"
#include "bench/tally.h"
#include "bench/workload.h"
#include "core/config/process.h"

namespace tenure::bench {

struct ProcessName {
  Party party{};  // never kHost
  uint32_t index = 0;
  auto operator<=>(const ProcessName&) const = default;
};

enum class User : uint8_t { kDevices, kManagers, kAgents, kWorkers, kBench, kEnd };
using Usage = Counts<User>;

class Processes {
 public:
  // Their output goes to files in `folder`. This thread moves to the cores that are not set aside.
  Processes(std::filesystem::path folder, const Workload& workload, const Cores& cores);
  ~Processes() { kill_all(); }

  void enlist(ProcessName member, std::vector<std::string> argv);  // and starts it
  bool has(ProcessName member) const { return processes_.contains(member); }

  void start(ProcessName member);
  void signal(ProcessName member, int number);
  void kill(std::span<const ProcessName> members);  // all at once; returns when they are gone
  void kill_all();
  void wait_for_all(Duration patience);

  // Throws, with the end of its output, if one has ended by itself.
  void check();

  Usage cpu_nanoseconds() const;  // so far, the dead included
  Usage private_bytes() const;    // resident now, leaving out files and shared memory

 private:
  struct Process {
    std::vector<std::string> argv;
    std::optional<cluster::Child> child;
  };

  std::filesystem::path output_of(ProcessName member) const;
  const cpu_set_t& cores_of(ProcessName member) const;

  const std::filesystem::path folder_;
  const Workload& workload_;
  const Cores cores_;
  std::map<ProcessName, Process> processes_;
  Usage cpu_of_dead_;
};

}  // namespace tenure::bench
