#include "control/pool/health.h"

#include <fmt/format.h>

#include "core/base/units.h"

namespace tenure::control {
namespace {

using Json = nlohmann::json;

constexpr double kSweepPromiseSeconds = 10;
constexpr double kShortAboveUsedShare = 0.9;
constexpr double kFullBelowFreeShare = 0.01;

// Adds the problems of one device, manager or host to a list.
struct Subject {
  Json& problems;
  std::string name;

  void add(std::string_view kind, std::string_view what, std::string_view next) const {
    problems.push_back(
        {{"kind", kind}, {"subject", name}, {"what", fmt::format("{} {}.", name, what)}, {"next", next}});
  }

  void add_its_own(const Json& entry) const {
    const std::string problem = entry["problem"].is_null() ? "" : entry["problem"].get<std::string>();
    if (problem.empty()) return;
    // A daemon gives the next step after a semicolon.
    const size_t mark = std::min(problem.rfind("; "), problem.size());
    std::string next = mark == problem.size() ? "read its output" : problem.substr(mark + 2);
    if (!next.empty()) next[0] = static_cast<char>(std::toupper(static_cast<unsigned char>(next[0])));
    add("not-ready", "is not ready: " + problem.substr(0, mark), next + ".");
  }
};

void judge_device(const Subject& subject, const Json& device) {
  if (device["state"] == "unreachable" && device["why"] == "broken") {
    subject.add("device-unreachable",
                fmt::format("does not answer at {}", device["address"].get<std::string>()),
                "Start it, or mend the network. Its claims last for as long as its memory does. If it is "
                "gone for good, run `tenure device remove --force`.");
  } else if (device["state"] == "unreachable") {
    subject.add("device-unreachable",
                fmt::format("refuses this folder as {}", device["why"].get<std::string>()),
                "Check that this folder has the pool's current keys and cluster.toml.");
  } else if (device["state"] == "new") {
    subject.add("device-new", "is new, and admits no host until it has the policy", "Start every manager.");
  }
  const auto [used, budget] =
      std::pair(device.value("backing_used", 0.0), device.value("backing_budget", 0.0));
  if (budget > 0 && used > kShortAboveUsedShare * budget) {
    subject.add("backing-short",
                fmt::format("has used {:.0f}% of its backing memory, and writes fail once it is used up",
                            100 * used / budget),
                "Raise its `memory_budget`, make room on its tmpfs, or release blocks.");
  }
  subject.add_its_own(device);
}

void judge_manager(const Subject& subject, const Json& manager) {
  if (manager["state"] == "stalled") {
    subject.add("manager-stalled",
                fmt::format("has not been heard for {:.0f} s", manager["silent_s"].get<double>()),
                "Start or restart it. With no manager, a host that dies keeps its blocks.");
  }
  subject.add_its_own(manager);
}

void judge_host(const Subject& subject, const Json& host) {
  const std::string state = host["state"];
  if (state == "stalled") {
    subject.add("host-stalled",
                fmt::format("has not been heard for {:.0f} s, and holds {} blocks",
                            host["silent_s"].get<double>(), host["blocks"].get<BlockCount>()),
                fmt::format("Look at its agent. If the host is dead, `tenure fence {}` frees them.",
                            host["head"].dump()));
  } else if (state == "fenced" || state == "fencing") {
    subject.add("host-fenced",
                fmt::format("was fenced ({}), and has not come back", host["last_fence"].get<std::string>()),
                "Start its agent, or take it off the pool with `tenure host remove`.");
  } else if (state == "absent") {
    subject.add("host-absent", "has not attached",
                "Start its agent, or take it off the pool with `tenure host remove`.");
  } else if (state == "partial") {
    subject.add("host-partial", "is attached to only some of the devices that answer",
                "Read its agent's output, and check its routes to the devices.");
  } else if (state == "banning") {
    subject.add("ban-pending",
                fmt::format("is banned, but may still use device {}",
                            fmt::join(host["pending_on"].get<std::vector<unsigned>>(), ", ")),
                "Bring that device within a manager's reach, or stop the host.");
  }
  if (host["sweep_wait_s"] > kSweepPromiseSeconds) {
    subject.add("sweep-overdue",
                fmt::format("has {} blocks that nobody has swept since its fence",
                            host["awaiting_sweep"].get<BlockCount>()),
                "Start a manager.");
  }
  subject.add_its_own(host);
}

}  // namespace

Json find_problems(const Json& status) {
  Json problems = Json::array();
  for (const Json& device : status["devices"]) {
    judge_device({problems, "Device " + device["index"].dump()}, device);
  }
  for (const Json& manager : status["managers"]) {
    judge_manager({problems, "Manager " + manager["index"].dump()}, manager);
  }
  for (const Json& host : status["hosts"]) {
    const Json& name = host["name"];
    judge_host({problems, "Host " + (name.is_null() ? host["head"].dump() : name.get<std::string>())}, host);
  }
  if (status["free"].get<double>() < kFullBelowFreeShare * status["total"].get<double>()) {
    Subject{problems, "The pool"}.add(
        "pool-full",
        fmt::format("is full, with {} of {} blocks free", status["free"].dump(), status["total"].dump()),
        "See who holds it with `tenure status`. Then ask for some back with `tenure extent release`, or add "
        "a device.");
  }
  return problems;
}

}  // namespace tenure::control
