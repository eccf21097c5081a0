// tenure-bench: the command line.
#include <fcntl.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "bench/bare/store.h"
#include "bench/collector.h"
#include "bench/fence_log.h"
#include "bench/records.h"
#include "bench/search.h"
#include "bench/table.h"
#include "bench/worker_run.h"
#include "core/base/text.h"
#include "core/config/arguments.h"

namespace tenure::bench {
namespace {

namespace fs = std::filesystem;

constexpr int kBadUsage = 2;
constexpr std::array kTargets{"tenure", "valkey", "echo", "noop", "copy", "sockets"};  // by Target

struct Arguments {
  fs::path file;
  fs::path json;
  fs::path map;
  RunOptions options;
  std::string target = "tenure";
  std::string transport = "tcp";
  bool replace = false;
  bool search = false;
  double trial_seconds = 3;

  fs::path dir;
  std::string hosts;
  double start = 0;
  fs::path records;
  double linger = 600;
  std::vector<fs::path> merge;
  std::string hit;
  std::string wiped;

  std::optional<unsigned> serve_echo;
  std::vector<std::string> serve_sockets;  // the address, and the bytes to keep
  fs::path worker;
  std::optional<int> janitor;
};

void declare(CLI::App& app, Arguments& args) {
  app.set_version_flag("--version", TENURE_VERSION);
  app.add_option("FILE", args.file, "The workload");
  app.add_option("--json", args.json, "Write the report to this file")->type_name("OUT");
  app.add_option("--target", args.target, "What the workers call")
      ->capture_default_str()
      ->transform(
          CLI::IsMember(std::vector<std::string>(kTargets.begin(), kTargets.end()), CLI::ignore_case));
  auto* transport = app.add_option("--transport", args.transport, "How workers reach the devices")
                        ->capture_default_str()
                        ->transform(CLI::IsMember({"tcp", "shm"}, CLI::ignore_case));
  auto* threads = app.add_option("--threads", args.options.threads,
                                 "Each device's threads for claims, or Valkey's io-threads")
                      ->check(CLI::Range(1, 64));
  app.add_option("--server-cores", args.options.server_cores,
                 "Cores that the target has to itself; 0 shares all")
      ->capture_default_str();
  app.add_option("--light-cores", args.options.light_cores,
                 "Cores that a workload's light hosts have to themselves")
      ->capture_default_str();
  app.add_option("--stripes", args.options.stripes, "Threads that share each transfer of copy or sockets")
      ->check(CLI::Range(1, 64));
  auto* encrypt = app.add_flag("--encrypt", args.options.encrypt, "Encrypt TCP traffic, as between machines");
  app.add_option_function<std::string>(
         "--reserve",
         [&args](const std::string& most) {
           args.options.reserve = most == "auto" ? kAutoReserve : std::stoul(most, nullptr, 0);
         },
         "Take scattered claims from a reserve of at most this size, and release in the background")
      ->type_name("BLOCKS|auto")
      ->check((CLI::Range(BlockCount{1}, kMaxClaimBlocks) | CLI::IsMember({"auto"})).description(""));
  app.add_flag("--replace", args.replace, "Kinds that evict when refused pass evict= to each claim instead");
  app.add_option("--map", args.map, "Write who owns which blocks at the end, as CSV")->type_name("OUT");
  app.add_option("--keep", args.options.keep, "Run in this new folder, and leave the logs there")
      ->type_name("DIR");
  auto* search = app.add_flag("--search", args.search, "Find the highest rate with claim p99 under 1 ms")
                     ->excludes("--keep");
  app.add_option("--trial-seconds", args.trial_seconds, "The length of each trial of a search")
      ->capture_default_str()
      ->check(CLI::Range(0.1, 3600.0))
      ->needs(search);

  app.option_defaults()->group("On separate machines");
  auto* dir = app.add_option("--dir", args.dir, "The folder of a cluster that is running")
                  ->type_name("DIR")
                  ->excludes(search, transport, threads, encrypt);
  auto* hosts = app.add_option("--hosts", args.hosts, "Run only these hosts' workers, such as 3 or 0-7,12")
                    ->needs(dir)
                    ->excludes("--json", "--map");
  auto* start = app.add_option("--start", args.start, "When the first phase begins, as `date +%s` counts")
                    ->needs(hosts);
  auto* records = app.add_option("--records", args.records, "Write what they saw to this file")
                      ->type_name("OUT")
                      ->needs(hosts);
  hosts->needs(start, records);
  app.add_option("--linger", args.linger, "Seconds for which they then hold their claims, for --merge")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1e6))
      ->needs(hosts);
  auto* merge = app.add_option("--merge", args.merge, "Make the report from these records")
                    ->type_name("FILES")
                    ->needs(dir)
                    ->excludes(hosts);
  app.add_option("--hit", args.hit, "The hosts that your faults hit")->needs(merge);
  app.add_option("--wiped", args.wiped, "The devices that lost their memory")->needs(merge);
  app.add_option("--serve-echo", args.serve_echo, "Stand in for this device, and only reply")
      ->type_name("INDEX")
      ->needs(dir)
      ->excludes("FILE");

  app.option_defaults()->group("");  // the run's own processes
  app.add_option("--worker", args.worker);
  app.add_option("--serve-sockets", args.serve_sockets)->expected(2);
  app.add_option("--janitor", args.janitor);
}

// "0-7,12".
template <typename Number>
std::vector<Number> parse_list(const std::string& option, const std::string& text, unsigned limit) {
  std::set<Number> numbers;
  std::istringstream items(text);
  for (std::string item; std::getline(items, item, ',');) {
    std::erase(item, ' ');
    const std::optional<Interval> range = parse_interval(item, limit);
    if (!range) {
      throw std::invalid_argument(
          fmt::format("{}: \"{}\" is not a number or a range from 0 to {}", option, item, limit - 1));
    }
    for (uint64_t each = range->first; each <= range->last; ++each) numbers.insert(static_cast<Number>(each));
  }
  return {numbers.begin(), numbers.end()};
}

// A long run should not end in finding that its report has nowhere to go.
void check_writable(const fs::path& file) {
  if (file.empty()) return;
  const bool existed = fs::exists(file);
  open_file(file, O_WRONLY | O_CREAT | O_NONBLOCK);
  if (!existed) fs::remove(file);
}

int deliver(const Arguments& args, Json report, std::span<const Owner> table) {
  if (args.merge.empty()) report.update({{"target", args.target}, {"transport", args.transport}});
  if (!args.json.empty()) {
    std::ofstream out(args.json);
    if (!(out << report.dump(2) << std::endl)) throw_errno("cannot write " + args.json.string());
  }
  if (!args.map.empty()) write_map(args.map, table);
  fmt::print("{}", summarize(report));
  if (args.search) {
    fmt::print("Highest rate with claim p99 under 1 ms: {:.0f}/s\n",
               report["search"]["highest_rate"].get<double>());
  }
  return report["promises_held"] == true ? 0 : 1;
}

int run_here(const Arguments& args, const Workload& workload) {
  const Target target = args.options.target;
  if (!args.dir.empty()) throw std::invalid_argument("--dir goes with --hosts, --merge or --serve-echo");
  if (args.options.reserve > 0 && target == Target::kValkey) {
    throw std::invalid_argument("--reserve: the valkey target has no reserves");
  }
  if (target == Target::kValkey) check_fits_valkey(workload);
  if ((target == Target::kValkey || target == Target::kSockets) && args.transport != "tcp") {
    throw std::invalid_argument(fmt::format("the {} target has only --transport tcp", args.target));
  }
  if (args.options.stripes > 1 && target != Target::kCopy && target != Target::kSockets) {
    throw std::invalid_argument("--stripes is for the targets copy and sockets");
  }
  const bool owns_blocks =
      target == Target::kTenure || (target == Target::kValkey && workload.most_whole_blocks() == 0);
  if (!args.map.empty() && !owns_blocks) {
    throw std::invalid_argument(fmt::format("--map: the {} target owns no blocks", args.target));
  }
  if (!args.search && std::ranges::any_of(workload.faults, [&](const Fault& fault) {
        return fault.at >= workload.seconds();
      })) {
    fmt::print(stderr, "note: some faults come after the last phase, so they will not happen\n");
  }
  std::vector<Owner> table;
  const Trial trial = [&](const Workload& load) {
    Coordinator coordinator(load, args.options);
    Json report = make_report(load, coordinator.run());
    table = coordinator.table();
    return report;
  };
  Json report = args.search ? search_rate(workload, args.trial_seconds, trial) : trial(workload);
  return deliver(args, std::move(report), table);
}

int run_part(const Arguments& args, const Workload& workload) {
  const Target target = args.options.target;
  if (target == Target::kValkey || target == Target::kCopy || target == Target::kSockets) {
    throw std::invalid_argument(fmt::format("the {} target runs on one machine only", args.target));
  }
  if (!workload.faults.empty()) {
    throw std::invalid_argument(
        "on separate machines the faults are yours to cause; remove the [[fault]] tables");
  }
  const double wait = args.start - in_seconds(std::chrono::system_clock::now().time_since_epoch());
  if (!(wait > -workload.seconds() && wait < 24 * 3600)) {
    throw std::invalid_argument(
        "--start: that run is over, or more than a day away; try $(( $(date +%s) + 60 ))");
  }
  const Part part{args.dir, parse_list<Head>("--hosts", args.hosts, workload.hosts),
                  DeviceTime(from_seconds(args.start))};
  const cluster::Config config = cluster::load_config(args.dir);
  for (const Head head : part.heads) config.host(head);
  if (config.blocks() != workload.blocks) {
    throw std::invalid_argument(
        fmt::format("the cluster has {} blocks and the workload {}; correct [pool] size", config.blocks(),
                    workload.blocks));
  }
  Coordinator coordinator(workload, args.options, part);
  const Results results = coordinator.run();
  save_records(args.records, workload, target, part, results, coordinator.ledger());
  for (const std::string& problem : results.problems) fmt::print("BROKEN: {}\n", problem);
  fmt::print("Wrote {}\n", args.records.string());
  if (target == Target::kTenure) {
    fmt::print("The workers hold their claims for --merge, for {:.0f} s or until Ctrl-C\n", args.linger);
    std::fflush(stdout);
    coordinator.linger(from_seconds(args.linger));
  }
  return results.problems.empty() ? 0 : 1;
}

int merge(const Arguments& args, const Workload& workload) {
  const Harm harm{parse_list<Head>("--hit", args.hit, workload.hosts),
                  parse_list<DeviceIndex>("--wiped", args.wiped, kMaxDevices)};
  PoolView pool;
  const auto view = [&]() -> const PoolView& { return pool = view_pool(cluster::load_config(args.dir)); };
  const Results results = merge_records(workload, args.merge, harm, view, kSettleLimit);
  return deliver(args, make_report(workload, results), pool.table);
}

int dispatch(Arguments& args) {
  if (!args.worker.empty()) return run_worker(load_job(args.worker)), 0;
  if (args.janitor) {
    return run_janitor(*args.janitor, args.dir.empty() ? args.options.keep : args.dir, args.dir.empty()), 0;
  }
  if (args.serve_echo) return serve_echo(cluster::load_config(args.dir), *args.serve_echo), 0;
  if (!args.serve_sockets.empty()) serve_sockets(args.serve_sockets[0], std::stoull(args.serve_sockets[1]));
  if (args.file.empty()) {
    throw std::invalid_argument("name a workload file, such as workloads/rack.toml; --help says more");
  }

  args.options.target = static_cast<Target>(std::ranges::find(kTargets, args.target) - kTargets.begin());
  args.options.transport = args.transport == "shm" ? cluster::Transport::kShm : cluster::Transport::kTcp;
  Workload workload = load_workload(args.file);
  for (Kind& kind : workload.kinds) {
    if (args.replace && kind.when_refused == WhenRefused::kEvict) kind.when_refused = WhenRefused::kReplace;
  }
  for (const fs::path& output : {args.json, args.map, args.records}) check_writable(output);
  if (!args.merge.empty()) return merge(args, workload);
  net::block_stop_signals();
  return args.hosts.empty() ? run_here(args, workload) : run_part(args, workload);
}

}  // namespace
}  // namespace tenure::bench

int main(int argc, char** argv) {
  using namespace tenure::bench;  // NOLINT(google-build-using-namespace)
  try {
    CLI::App app("Runs a workload on a cluster of its own, and exits with 0 only if every promise held.",
                 "tenure-bench");
    tenure::cluster::refuse_empty_values(argc, argv);
    Arguments args;
    declare(app, args);
    try {
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error) == 0 ? 0 : kBadUsage;
    }
    return dispatch(args);
  } catch (const Interrupted& stop) {
    show_status("");
    fmt::print(stderr, "tenure-bench: stopped by a signal, and cleaned up\n");
    return 128 + stop.signal;
  } catch (const std::exception& error) {
    show_status("");
    fmt::print(stderr, "tenure-bench: {}\n", error.what());
    return dynamic_cast<const std::invalid_argument*>(&error) != nullptr ? kBadUsage : 1;
  }
}
