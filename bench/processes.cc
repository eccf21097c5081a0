#include "bench/processes.h"

#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "core/base/system.h"

namespace tenure::bench {
namespace {

User user_of(ProcessName member) {
  constexpr std::array kByParty{User::kAgents, User::kAgents, User::kWorkers, User::kManagers,
                                User::kDevices};
  return kByParty.at(raw(member.party));
}

uint64_t cpu_of(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

uint64_t private_bytes_of(pid_t pid) {
  uint64_t size = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> size >> resident >> shared;
  return (resident - shared) * getpagesize();
}

}  // namespace

Processes::Processes(std::filesystem::path folder, const Workload& workload, const Cores& cores)
    : folder_(std::move(folder)), workload_(workload), cores_(cores) {
  checked(sched_setaffinity(0, sizeof cores_.others, &cores_.others), "cannot leave the servers' cores");
}

void Processes::enlist(ProcessName member, std::vector<std::string> argv) {
  processes_[member].argv = std::move(argv);
  start(member);
}

// Outside our process group, which the kernel hangs up on if it is orphaned while a member is paused.
void Processes::start(ProcessName member) {
  Process& process = processes_.at(member);
  process.child.emplace(
      process.argv,
      cluster::ChildOptions{.output = output_of(member), .own_group = true, .cores = &cores_of(member)});
}

void Processes::signal(ProcessName member, int number) {
  if (auto& child = processes_.at(member).child) child->signal(number);
}

void Processes::kill(std::span<const ProcessName> members) {
  for (const ProcessName member : members) {
    if (const auto& child = processes_.at(member).child) {
      cpu_of_dead_[user_of(member)] += cpu_of(child->pid());
    }
    signal(member, SIGKILL);
  }
  for (const ProcessName member : members) processes_.at(member).child.reset();
}

void Processes::wait_for_all(Duration patience) {
  const Instant limit = now() + patience;
  for (auto& [member, process] : processes_) {
    if (process.child) process.child->wait_for(limit - now());
  }
}

void Processes::check() {
  constexpr size_t kShownBytes = 2000;
  for (auto& [member, process] : processes_) {
    const std::optional<int> code = process.child ? process.child->poll() : std::nullopt;
    if (!code) continue;
    const std::string output = read_file(output_of(member));
    throw std::runtime_error(fmt::format(
        "{} {} ended by itself, with code {}. Its last output:\n{}", name_of(member.party), member.index,
        *code, output.substr(output.size() - std::min(output.size(), kShownBytes))));
  }
}

Usage Processes::cpu_nanoseconds() const {
  Usage usage = cpu_of_dead_;
  usage[User::kBench] = cpu_of(getpid());
  for (const auto& [member, process] : processes_) {
    if (process.child) usage[user_of(member)] += cpu_of(process.child->pid());
  }
  return usage;
}

Usage Processes::private_bytes() const {
  Usage usage;
  usage[User::kBench] = private_bytes_of(getpid());
  for (const auto& [member, process] : processes_) {
    if (process.child) usage[user_of(member)] += private_bytes_of(process.child->pid());
  }
  return usage;
}

void Processes::kill_all() {
  for (const auto& [member, process] : processes_) signal(member, SIGKILL);
}

const cpu_set_t& Processes::cores_of(ProcessName member) const {
  if (member.party == Party::kDevice) return cores_.servers;
  if (member.party == Party::kManager) return cores_.others;
  const Head head =
      member.party == Party::kWorker ? workload_.head_of(member.index) : static_cast<Head>(member.index);
  return workload_.is_light(head) ? cores_.light_hosts : cores_.others;
}

std::filesystem::path Processes::output_of(ProcessName member) const {
  return folder_ / fmt::format("{}-{}.out", name_of(member.party), member.index);
}

}  // namespace tenure::bench
