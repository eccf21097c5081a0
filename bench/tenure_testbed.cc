// A whole cluster on this machine, with a process for each daemon.
#include <sys/stat.h>

#include "bench/auditor.h"
#include "bench/fence_log.h"
#include "bench/table.h"
#include "bench/testbed.h"
#include "core/net/cuts.h"

namespace tenure::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReadEvery = 25ms;

uint64_t bytes_in_use(const fs::path& path) {
  struct stat status {};
  uint64_t bytes = lstat(path.c_str(), &status) == 0 ? status.st_blocks * 512 : 0;
  std::error_code gone;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, gone)) {
    bytes += bytes_in_use(entry.path());
  }
  return bytes;
}

void empty_folder(const fs::path& folder) {
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, missing)) {
    fs::remove_all(entry.path());
  }
}

class TenureTestbed : public Testbed {
 public:
  explicit TenureTestbed(const RunContext& context)
      : context_(context),
        config_(create_cluster(context)),
        cuts_(context.folder / "cuts"),
        pool_(context.loop, config_),
        devices_(config_.devices.size()) {
    // A device that watches for cuts does a little more work.
    const bool cuts = std::ranges::count(context.workload.faults, Action::kCut, &Fault::action) > 0;
    for (uint32_t index = 0; index < devices_.size(); ++index) {
      enlist({Party::kDevice, index}, "pool", "--index", cuts);
      devices_[index].watch = watch(static_cast<DeviceIndex>(index)).in_background();
    }
  }

  // Each kind of daemon starts when what it needs is up, so that none is left waiting to retry.
  bool ready() override {
    const auto all_devices = [this](auto test) {
      return std::ranges::all_of(
          devices_, [&](const Device& device) { return device.heads.ok() && test(device.heads); });
    };
    if (!all_devices([](const auto&) { return true; })) return false;
    enlist_all(Party::kManager, "manager", "--index");
    if (!all_devices([](const control::Heads& heads) { return heads.header.admitting != 0; })) return false;
    enlist_all(Party::kAgent, "agent", "--head");
    return all_devices([this](const control::Heads& heads) {
      return std::ranges::count_if(heads.records, &Tenancy<Incarnation>::is_live, &HeadRecord::tenancy) ==
             context_.workload.hosts;
    });
  }

  void describe(WorkerJob& job) const override { describe_cluster(config_, job); }

  bool suffers(const Injection& /*injection*/) const override { return true; }

  void inflict(const Injection& injection, Instant time) override {
    strikes_.push_back({injection, time});
    if (injection.action == Action::kCut) switch_of(injection) = true;
    if (injection.action == Action::kFence) order_ban(injection, true);
    if (injection.action == Action::kKill && injection.target == Party::kHost) {
      empty_folder(config_.host(static_cast<Head>(injection.index)).run);
    }
    if (injection.target == Party::kDevice) devices_[injection.index].relieved_at = Instant::max();
  }

  void relieve(const Injection& injection) override {
    if (injection.action == Action::kCut) switch_of(injection) = false;
    if (injection.action == Action::kFence) order_ban(injection, false);
    if (injection.action == Action::kWipe) wipe(injection);
    if (injection.target == Party::kDevice) {
      devices_[injection.index].relieved_at = now();
    } else {
      strike_of(injection).until = now();
    }
  }

  void measure(Sample& sample) const override {
    for (const cluster::DeviceConfig& device : config_.devices) {
      sample.pool_bytes += bytes_in_use(device.memory);
      sample.disk_bytes += bytes_in_use(device.log);
    }
  }

  bool settled() const override {
    return fences_.all_swept() && std::ranges::none_of(context_.board.run_state().outages, &Outage::lasts) &&
           std::ranges::none_of(bans_, [](const auto& ban) { return ban.second.task.running(); });
  }

  std::optional<std::vector<Owner>> table() override {
    return read_owners(context_.loop, pool_, devices_.size());
  }

  void conclude(Results& results) override {
    for (size_t index = 0; index < devices_.size(); ++index) {
      devices_[index].watch = {};
      context_.loop.run(read_heads(static_cast<DeviceIndex>(index)));
    }
    results.fences = fences_.judge(strikes_);
    auditor_.conclude(results);
  }

 private:
  struct Device {
    control::Heads heads;  // the latest
    Instant relieved_at;   // Instant::max() while a fault holds it
    Task<> watch;
  };

  struct Ban {
    bool wanted = false;
    Task<> task;
  };

  void enlist(ProcessName member, const char* command, const char* option, bool cuts = false) {
    std::vector<std::string> argv{cluster::own_executable().replace_filename("tenure"),
                                  command,
                                  "--dir",
                                  config_.dir,
                                  option,
                                  std::to_string(member.index)};
    if (cuts) argv.insert(argv.end(), {"--cuts", context_.folder / "cuts"});
    context_.processes.enlist(member, argv);
  }

  void enlist_all(Party party, const char* command, const char* option) {
    for (uint32_t index = 0; index < context_.workload.count_of(party); ++index) {
      if (!context_.processes.has({party, index})) enlist({party, index}, command, option);
    }
  }

  Task<> watch(DeviceIndex index) {
    for (;;) {
      co_await read_heads(index);
      co_await sleep(context_.loop, kReadEvery);
    }
  }

  Task<> read_heads(DeviceIndex index) {
    Device& device = devices_[raw(index)];
    Outage& outage = context_.board.run_state().outages[raw(index)];
    const uint32_t wipes = outage.wipes;
    const Instant asked = now();
    device.heads = co_await pool_.heads(index);
    if (!device.heads.ok() || wipes != outage.wipes) co_return;
    fences_.observe(index, device.heads, asked, now());
    fences_.mark(context_.ledger);
    if (device.relieved_at == Instant::max() || device.heads.header.admitting == 0) co_return;
    auditor_.follow(index, config_.devices[raw(index)].log);
    if (!outage.lasts() || asked < device.relieved_at) co_return;
    outage.until = now();
    for (PastInjection& strike : strikes_) {
      if (strike.injection.target == Party::kDevice && strike.injection.index == raw(index)) {
        strike.until = std::min(strike.until, now());
      }
    }
  }

  // The disk goes as late as it can, so that the audit has the time to finish with it.
  void wipe(const Injection& injection) {
    const auto index = static_cast<DeviceIndex>(injection.index);
    auditor_.finish(index);
    fs::remove(config_.devices[injection.index].memory);
    fs::remove_all(config_.devices[injection.index].log);
    fences_.wipe(index, now());
    fences_.mark(context_.ledger);
    ++context_.board.run_state().outages[injection.index].wipes;
  }

  void order_ban(const Injection& injection, bool banned) {
    Ban& ban = bans_[injection.index];
    ban.wanted = banned;
    ban.task = set_ban(std::move(ban.task), static_cast<Head>(injection.index), banned).in_background();
  }

  // A change that is not complete may yet be lost with a device, so it is repeated while it is wanted.
  Task<> set_ban(Task<> earlier, Head head, bool banned) {
    if (earlier.running()) co_await earlier;
    earlier = {};
    for (bool again = true; again;) {
      Task<control::ChangeOutcome> change = banned ? pool_.ban(head, 1s) : pool_.unban(head, 1s);
      const control::ChangeOutcome outcome = co_await change;
      again = !outcome.complete() && bans_[raw(head)].wanted == banned;
    }
  }

  net::Cuts::Switch& switch_of(const Injection& injection) {
    switch (injection.target) {
      case Party::kHost:
        return cuts_.host(static_cast<Head>(injection.index));
      case Party::kAgent:
        return cuts_.agent(static_cast<Head>(injection.index));
      case Party::kManager:
        return cuts_.manager(injection.index);
      case Party::kDevice:
        return cuts_.device(static_cast<DeviceIndex>(injection.index));
      default:  // a worker that is still joining gets another slot, and the switch must be found again
        const Slot slot =
            cut_slots_
                .try_emplace({injection.index, injection.from}, context_.board.seat(injection.index).slot)
                .first->second;
        return cuts_.worker(context_.workload.head_of(injection.index), slot);
    }
  }

  PastInjection& strike_of(const Injection& injection) {
    return *std::ranges::find(strikes_.rbegin(), strikes_.rend(), injection, &PastInjection::injection);
  }

  const RunContext context_;
  const cluster::Config config_;
  const net::Cuts cuts_;
  control::Operator pool_;
  FenceLog fences_;
  Auditor auditor_;
  std::vector<PastInjection> strikes_;
  std::map<std::pair<uint32_t, Duration>, Slot> cut_slots_;
  std::map<uint32_t, Ban> bans_;  // by head
  std::vector<Device> devices_;
};

}  // namespace

std::unique_ptr<Testbed> start_tenure(const RunContext& context) {
  return std::make_unique<TenureTestbed>(context);
}

}  // namespace tenure::bench
