#include "runner.h"

#include <malloc.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/system.h"

namespace tenure::sim {
namespace {

constexpr unsigned kHungSeconds = 60;  // of processor time

struct Options {
  Scenario scenario;
  uint64_t first = 1;
  uint64_t seeds = 1000;
  unsigned jobs = std::min(8U, std::thread::hardware_concurrency());
  uint64_t most_failures = 10;
  std::vector<uint64_t> also;
  std::vector<std::string> until;
  std::string control;
  std::string control_flag;
  bool twice = false;
  bool counts = false;
};

struct Outcome {
  uint64_t hash = 0;
  std::string failure;
  std::map<std::string, uint64_t> counts;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, hash, failure, counts)

Outcome run_here(const Options& options, uint64_t seed, bool verbose) {
  Scheduler scheduler(seed, verbose);
  options.scenario(scheduler, seed);
  return {scheduler.hash(), scheduler.failure(), {scheduler.counts().begin(), scheduler.counts().end()}};
}

class Child {
 public:
  Child(uint64_t number, const Options& options) : seed(number) {
    std::array<int, 2> ends{};
    checked(pipe(ends.data()), "pipe");
    report_ = Fd(ends[0]);
    const Fd writer(ends[1]);
    pid = checked(fork(), "fork");
    if (pid != 0) return;
    const rlimit patience{kHungSeconds, kHungSeconds + 1};
    setrlimit(RLIMIT_CPU, &patience);
    Outcome outcome = run_here(options, seed, false);
    if (options.twice && run_here(options, seed, false).hash != outcome.hash) {
      outcome.failure = "a second run went another way";
    }
    const std::string text = nlohmann::json(outcome).dump();
    _exit(write(writer.get(), text.data(), text.size()) < 0 ? 1 : 0);
  }

  Outcome outcome(int status) const {
    if (status == 0) return nlohmann::json::parse(read_file(fmt::format("/proc/self/fd/{}", report_.get())));
    return {.failure =
                fmt::format("crashed: {}", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "see above")};
  }

  uint64_t seed;
  pid_t pid = 0;

 private:
  Fd report_;
};

// Passes each seed's outcome to `take`, and starts no more once that has returned false.
void run_each(const Options& options, const std::function<bool(uint64_t, const Outcome&)>& take) {
  std::map<pid_t, Child> children;
  uint64_t started = 0;
  for (bool more = true;;) {
    while (more && children.size() < options.jobs && started < options.also.size() + options.seeds) {
      const bool listed = started < options.also.size();
      Child child(listed ? options.also[started] : options.first + started - options.also.size(), options);
      ++started;
      children.emplace(child.pid, std::move(child));
    }
    if (children.empty()) return;
    int status = 0;
    const auto ended = children.extract(checked(wait(&status), "wait"));
    const Outcome outcome = ended.mapped().outcome(status);
    if (!outcome.failure.empty()) fmt::print("seed {}: {}\n", ended.mapped().seed, outcome.failure);
    more &= take(ended.mapped().seed, outcome);
  }
}

int expect_none_to_fail(const Options& options) {
  std::map<std::string, uint64_t> counts;
  uint64_t seeds = 0;
  uint64_t failures = 0;
  uint64_t hash = 0;
  run_each(options, [&](uint64_t /*seed*/, const Outcome& outcome) {
    ++seeds;
    hash += outcome.hash;
    for (const auto& [what, count] : outcome.counts) counts[what] += count;
    if (!outcome.failure.empty()) ++failures;
    return failures < options.most_failures;
  });
  if (options.counts) {
    for (const auto& [what, count] : counts) fmt::print("{:12} {}\n", count, what);
  }
  fmt::print("{} seeds, {} failed, trace hash {:016x}\n", seeds, failures, hash);
  if (failures > 0) fmt::print("Replay one with --replay SEED\n");
  return failures > 0 ? 1 : 0;
}

bool passes_in_control(const Options& options, uint64_t seed) {
  const char* const program = options.control.c_str();
  const char* const flag = options.control_flag.empty() ? nullptr : options.control_flag.c_str();
  const std::string first = std::to_string(seed);
  const pid_t pid = checked(fork(), "fork");
  if (pid == 0) {
    execl(program, program, "--first", first.c_str(), "--seeds", "1", flag, nullptr);
    _exit(127);
  }
  int status = 0;
  checked(waitpid(pid, &status, 0), "waitpid");
  return status == 0;
}

// A seed that fails without the bug as well says nothing about it.
int expect_one_to_fail(const Options& options) {
  bool caught = false;
  run_each(options, [&](uint64_t seed, const Outcome& outcome) {
    const auto is_found = [&](const std::string& text) {
      return outcome.failure.find(text) != std::string::npos;
    };
    if (!caught && std::ranges::any_of(options.until, is_found) && passes_in_control(options, seed)) {
      caught = true;
      fmt::print("Caught by seed {}\n", seed);
    }
    return !caught;
  });
  if (!caught) fmt::print("No seed failed with: {}\n", fmt::join(options.until, " or "));
  return caught ? 0 : 1;
}

int replay(const Options& options, uint64_t seed) {
  const Outcome outcome = run_here(options, seed, true);
  fmt::print("seed {}: {}, trace hash {:016x}\n", seed, outcome.failure.empty() ? "passed" : outcome.failure,
             outcome.hash);
  return outcome.failure.empty() ? 0 : 1;
}

}  // namespace

int run_seeds(CLI::App& app, int argc, char** argv, Scenario scenario) {
  Options options{std::move(scenario)};
  std::optional<uint64_t> seed;
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--first", options.first, "The first of them");
  app.add_option("--also", options.also, "Other seeds, to run before those")->delimiter(',');
  app.add_option("--jobs", options.jobs, "How many to run at once")->check(CLI::Range(1, 256));
  app.add_option("--most-failures", options.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber);
  auto* control = app.add_option("--control", options.control,
                                 "With --until: the build without the bug, in which that seed must pass")
                      ->check(CLI::ExistingFile);
  app.add_option("--until", options.until, "For a planted bug: succeed once a failure has one of these texts")
      ->delimiter('|')
      ->needs(control);
  app.add_option("--control-flag", options.control_flag, "The flag that chooses the same scenario there")
      ->needs(control);
  app.add_flag("--twice", options.twice, "Run each seed twice, and fail if the traces differ");
  app.add_flag("--counts", options.counts, "Print how often each fault and rare event was met");
  app.add_option("--replay", seed, "Run this one seed, and print its trace");
  CLI11_PARSE(app, argc, argv);
  setvbuf(stdout, nullptr, _IOLBF, 0);
  // Otherwise large replies come and go as fresh pages, whose faults double the time in the kernel.
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  if (seed) return replay(options, *seed);
  return options.until.empty() ? expect_none_to_fail(options) : expect_one_to_fail(options);
}

}  // namespace tenure::sim
