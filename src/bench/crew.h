// The processes of a run. Each dies with the thread that started it.
#pragma once

#include <csignal>
#include <map>

#include "bench/cores.h"
#include "bench/tally.h"
#include "bench/workload.h"
#include "cluster/process.h"

namespace tenure::bench {

struct Member {
  Party party{};  // never kHost
  uint32_t index = 0;
  auto operator<=>(const Member&) const = default;
};

enum class User : uint8_t { kDevices, kManagers, kAgents, kWorkers, kBench, kEnd };
using Usage = Counts<User>;

class Crew {
 public:
  // Their output goes to files in `folder`. Devices get `server_cores` to themselves, and this thread leaves
  // those too.
  Crew(std::filesystem::path folder, unsigned server_cores);
  ~Crew() { kill_all(); }

  void enlist(Member member, std::vector<std::string> argv);  // and starts it
  bool has(Member member) const { return processes_.contains(member); }

  void start(Member member);
  void signal(Member member, int number);
  void kill(std::span<const Member> members);  // all at once; returns when they are gone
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

  std::filesystem::path output_of(Member member) const;

  const std::filesystem::path folder_;
  const std::optional<Cores> cores_;
  std::map<Member, Process> processes_;
  Usage cpu_of_dead_;
};

}  // namespace tenure::bench
