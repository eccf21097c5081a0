// `tenure device drain|undrain|remove`: retiring a device while the pool runs.
#include <fmt/core.h>

#include <thread>

#include "control/offers/request.h"
#include "control/pool/witness.h"
#include "core/config/deployment.h"
#include "core/config/pids.h"
#include "core/config/runtime_folder.h"
#include "device/log/text.h"
#include "tools/cli/change.h"
#include "tools/cli/command.h"
#include "tools/cli/drain_costs.h"
#include "tools/cli/progress.h"

namespace tenure::cli {
namespace {

using control::Duty;

constexpr Duration kUsualWait = 60s;
constexpr Duration kLookAgain = 50ms;
constexpr Duration kAskAgain = 2s;
constexpr Duration kLongestTableRead = 10min;  // of a device that keeps answering
constexpr int kMostLooks = 10;
constexpr Duration kStopPatience = 15s;
// Longer than the supervisor, the agents and the managers take to notice a new cluster.toml.
constexpr Duration kConfigDelay = 750ms;

struct DeviceFlags {
  std::optional<unsigned> index;
  Duration wait = kUsualWait;
  bool force = false;
};

control::ChangeOutcome recorded(control::ChangeOutcome outcome) {
  if (!outcome.recorded) throw std::runtime_error(outcome.shortfall());
  return outcome;
}

// One device of the running pool.
class DeviceConsole {
 public:
  DeviceConsole(const Common& common, const DeviceFlags& flags)
      : client_(loop_, cluster::load_config(common.dir)),
        index_(static_cast<DeviceIndex>(flags.index.value_or(0))),
        blocks_(view_->config.device(flags.index.value_or(0)).blocks) {}

  unsigned index() const { return raw(index_); }
  void follow_folder() { view_ = client_.view(); }
  control::ChangeOutcome set_duty(Duty duty) { return loop_.run(view_->pool.set_duty(index_, duty)); }
  // Each throws unless some device has the change.
  control::ChangeOutcome require(Duty duty) { return recorded(set_duty(duty)); }
  control::ChangeOutcome drain_for_removal() {
    return recorded(loop_.run(view_->pool.drain_for_removal(index_)));
  }
  control::ChangeOutcome remove(DeviceTime at) { return recorded(loop_.run(view_->pool.remove(index_, at))); }
  void overrule_removals() { view_->pool.overrule_removals(); }
  control::Heads counts() { return loop_.run(view_->pool.heads(index_)); }
  control::PoolStatus status(Duration timeout = control::Operator::kTimeout) {
    return loop_.run(view_->pool.servers(timeout));
  }
  DrainReports reports(const control::PoolStatus& pool) {
    return loop_.run(read_drain_reports(view_->pool, pool));
  }
  void refuse_to_undo_removal() { view_->pool.refuse_to_undo_removal(status().policy, index_); }

  // The heads' counts are read one after another, so all may miss a claim that changes hands meanwhile. Its
  // words are never free.
  control::Heads look() {
    for (int looks = 0; looks < kMostLooks; ++looks) {
      control::Heads heads = counts();
      if (!heads.ok() || heads.held() > 0 || !heads.header.is_draining()) return heads;
      bool is_held = false;
      const auto note = [&](const control::TableStretch& words) {
        for (size_t index = 0; index < words.size(); ++index)
          is_held |= words[index].owner() != Owner() && !heads.is_stale(words[index].owner());
      };
      const Status status = loop_.run(view_->pool.scan_table(index_, note, kLongestTableRead));
      if (status != Status::kOk) return {status};
      // The scan shows that nothing is held only if the device has drained all the while.
      control::Heads after = counts();
      if (!after.ok() || (!is_held && after.id == heads.id && duty_in(after) == duty_in(heads))) return after;
    }
    return {Status::kMismatch};
  }

  // Sees to it that a request stands for each holder, though another drain may replace it with a shorter one.
  // A host that is only offered blocks so far hears it when it accepts them.
  void ask_for_blocks(const control::Heads& heads, Duration lifetime) {
    control::ManagerPort& port = view_->pool.port(index_);
    std::erase_if(asked_, [&](const auto& entry) { return loop_.now() > entry.second + kAskAgain; });
    for (Head head{}; raw(head) < heads.records.size(); head = head + 1) {
      const HeadRecord record = heads.of(head);
      const std::pair holder(head, record.tenancy.number());
      if (record.owned + record.offered == 0 || asked_.contains(holder)) continue;
      offers::Request request{.incarnation = record.tenancy.number(),
                              .count = static_cast<uint32_t>(blocks_),
                              .wish = offers::Wish::kRange,
                              .of_a_drain = 1};
      const auto standing = loop_.run(offers::read_requests(port.reader, port.layout, head));
      const bool stands = standing && std::ranges::any_of(*standing, [&](const offers::Request& other) {
                            return other.of_a_drain != 0 && other.concerns(request.incarnation);
                          });
      const Status status =
          stands ? Status::kOk
                 : loop_.run(offers::post_request(port.reader, port.layout, head, request, lifetime));
      if (status == Status::kOk) asked_[holder] = loop_.now();
      if (status == Status::kOk || !failed_.insert(holder).second) continue;
      fmt::print(stderr, "tenure: cannot yet ask head {} for its blocks: {}\n", raw(head),
                 status == Status::kQuota ? "it has too many release requests standing" : explain(status));
    }
  }

  // Takes back what ask_for_blocks() asked. Returns whether the device answered.
  bool stop_asking() {
    auto& port = view_->pool.port(index_);
    const control::Heads heads = counts();
    for (Head head{}; raw(head) < heads.records.size(); head = head + 1) {
      const auto requests = loop_.run(offers::read_requests(port.reader, port.layout, head));
      if (!requests) return false;
      for (const offers::Request& request : *requests) {
        // A drain of 0.5.0 does not mark its request.
        if (request.wish != offers::Wish::kRange || request.count != blocks_ || request.of_a_release != 0)
          continue;
        loop_.run(offers::retract_request(port.reader, port.layout, head, request.until));
      }
    }
    return heads.ok();
  }

  // Only on this device, so the hosts keep their other claims.
  void fence_holders(const control::Heads& heads) {
    std::vector<Fence> fences;
    for (Head head{}; raw(head) < heads.records.size(); head = head + 1) {
      const HeadRecord record = heads.of(head);
      if (record.owned + record.offered == 0) continue;
      fences.push_back({.incarnation = record.tenancy.number(), .head = head, .cause = FenceCause::kReclaim});
    }
    const Status status = loop_.run(view_->pool.port(index_).fence(heads.id, fences));
    if (status != Status::kOk)
      throw std::runtime_error(fmt::format("cannot fence the holders: {}", explain(status)));
  }

  bool is_among(const std::vector<control::Unreached>& devices) const {
    return std::ranges::count(devices, index_, &control::Unreached::device) > 0;
  }

 private:
  Setting duty_in(const control::Heads& heads) const { return heads.pool_policy().devices[index()].duty; }

  net::Loop loop_;
  control::PoolClient client_;
  std::shared_ptr<control::PoolView> view_ = client_.view();
  const DeviceIndex index_;
  const BlockCount blocks_;
  std::map<std::pair<Head, Incarnation>, Instant> asked_;  // when a request was last seen to stand
  std::set<std::pair<Head, Incarnation>> failed_;          // which the user has been told
};

// Holders count on no added device until it has answered, and would evict for lack of room.
bool awaits_a_device(const control::PoolStatus& pool) {
  return std::ranges::any_of(pool.unreached, [&pool](const control::Unreached& each) {
    return pool.policy.servers[raw(each.device)] == Setting();
  });
}

int drain(const Common& common, const DeviceFlags& flags) {
  DeviceConsole device(common, flags);
  // First, since sets may evict from the moment of the order. A silent device holds that up only briefly.
  DrainReports earlier = device.reports(device.status(1s));
  control::ChangeOutcome outcome = device.require(Duty::kDraining);
  if (device.is_among(outcome.unreached)) {
    if (std::ranges::count(outcome.unreached, Status::kBroken, &control::Unreached::why) == 0)
      require_complete(common, outcome);
    throw std::runtime_error(
        fmt::format("device {0} does not answer, so it cannot be emptied. It will grant no claims if it "
                    "comes back. If it is "
                    "gone for good, run `tenure device remove {0} --force`",
                    device.index()));
  }
  control::Heads heads = device.counts();
  ServerName server = Roll::of(heads.header).server;
  device.stop_asking();  // a head has room for only a few requests
  const control::PoolStatus before = device.status();
  if (earlier.empty()) earlier = device.reports(before);
  bool holds_off = awaits_a_device(before);
  // New memory that still waits for the policy does not drain yet, but grants nothing.
  const auto grants = [&heads] { return heads.grants() && heads.header.admitting != 0; };
  DrainProgress progress(common);
  poll_until(flags.wait, kLookAgain, [&] {
    device.follow_folder();
    heads = device.look();
    // New memory shows that the claims are gone only if it is that server's, and not a spare's.
    const Status doubt = control::doubt_about(heads);
    if (doubt == Status::kOk) server = Roll::of(heads.header).server;
    if (Roll::of(heads.header).server != server) heads = {doubt};
    if (heads.is_removed()) return true;
    if (heads.ok()) progress.note(heads.held());
    if (grants() && !device.status().policy.drains(device.index())) return true;
    holds_off = holds_off && awaits_a_device(device.status());
    if (!holds_off || !heads.ok()) {
      device.ask_for_blocks(heads, std::max(flags.wait, kUsualWait));  // a hand-over may make a new holder
      if (!heads.ok() || heads.held() > 0) return false;
    }
    if (outcome.complete()) return !grants();
    // An order that had to wait for a device would override an undrain all that time.
    const control::PoolStatus pool = device.status();
    if (!pool.policy.drains(device.index()) || !pool.unreached.empty()) return false;
    outcome = device.set_duty(Duty::kDraining);
    return outcome.unreached.empty() && heads.held() == 0 && !grants();
  });
  if (!heads.ok())
    throw std::runtime_error(fmt::format("device {}: {}", device.index(), explain(heads.status)));
  if (grants()) {
    device.stop_asking();  // it may have asked again just before
    throw std::runtime_error(
        fmt::format("device {} grants claims again: its drain was ended meanwhile", device.index()));
  }
  const bool is_empty = heads.held() == 0;
  const std::string advice =
      holds_off
          ? "Nothing moves while an added device has yet to start: start that one, or remove it."
          : fmt::format("Wait longer, or take them with `tenure device remove {} --force`.", device.index());
  const std::string state =
      is_empty ? "is empty." : fmt::format("{} blocks are still held on it. {}", heads.held(), advice);
  const control::PoolStatus after = device.status();
  const DrainCost cost = cost_of_device_drain(earlier, device.reports(after), after);
  report(common,
         {{"index", device.index()}, {"blocks", heads.held()}, {"drained", is_empty}, {"cache", cost.counts}},
         fmt::format("Device {} grants no more claims, and {}{}", device.index(), state, cost.sentences));
  require_complete(common, outcome);
  return is_empty ? 0 : 1;
}

int undrain(const Common& common, const DeviceFlags& flags) {
  DeviceConsole device(common, flags);
  if (flags.force) device.overrule_removals();
  device.refuse_to_undo_removal();
  if (!device.stop_asking()) {
    throw std::runtime_error(fmt::format("device {}: {}", device.index(), explain(Status::kBroken)));
  }
  return conclude(common, device.set_duty(Duty::kServing),
                  fmt::format("Device {} grants claims again.", device.index()), {{"index", device.index()}});
}

void refuse_if_held(const control::Heads& heads, unsigned index) {
  if (!heads.ok()) {
    throw std::runtime_error(
        fmt::format("device {} does not answer, and may still hold claims: bring it back, or if it is gone "
                    "for good, remove it with --force",
                    index));
  }
  if (heads.held() == 0) return;
  throw std::runtime_error(fmt::format(
      "{1} blocks are held on device {0}: run `tenure device drain {0}` first, or take them with --force",
      index, heads.held()));
}

// One that another command has begun to remove does not count.
bool has_another(const control::PoolStatus& pool, unsigned index) {
  for (unsigned other = 0; other < pool.devices.size(); ++other) {
    const bool stays =
        !pool.policy.removes(other) && !control::is_of_a_removal(pool.policy.devices[other].duty);
    if (other != index && pool.devices[other].heads.ok() && stays) return true;
  }
  return false;
}

[[noreturn]] void refuse_the_last() {
  throw std::runtime_error(
      "no other device answers and stays in the pool, to record the removal; bring one back, or call off its "
      "removal with `tenure device undrain --force`");
}

// The device can grant a claim after any look, so the one that counts comes once it drains.
control::Heads empty_out(DeviceConsole& device, Setting before, bool force) {
  const auto duty = static_cast<Duty>(before.value());
  const bool had_begun = control::is_of_a_removal(before);
  if (had_begun) device.overrule_removals();
  const bool has_order = duty == Duty::kRemoved || !device.is_among(device.drain_for_removal().unreached);
  control::Heads heads = device.look();
  const bool is_last = !has_another(device.status(), device.index());
  if (is_last || (!force && (!heads.ok() || heads.held() > 0 || heads.grants() || !has_order))) {
    if (duty != Duty::kRemoved && !had_begun) device.set_duty(duty);
    if (is_last) refuse_the_last();
    refuse_if_held(heads, device.index());
    throw std::runtime_error(fmt::format("device {} has not begun to drain; try again", device.index()));
  }
  if (heads.held() > 0) device.fence_holders(heads);
  return heads;
}

// `up` stops the device, but only this command knows that the pool has recorded the removal.
void free_once_stopped(const cluster::Config& config, unsigned index) {
  std::this_thread::sleep_for(kConfigDelay);
  if (!poll_until(kStopPatience, kLookAgain, [&] { return !cluster::read_pids(config.dir).device(index); })) {
    throw std::runtime_error(fmt::format(
        "device {0} is removed, but `tenure up` has not stopped it; once it has, free its memory with "
        "`tenure down --device {0}`",
        index));
  }
  cluster::release_retired_memory(config, index);
}

// As the pool records a removal.
DeviceTime next_second() { return std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()); }

// The pool has no time for a removal by 0.5.0, or for one that it has forgotten, and `--since` needs one.
int date_removal(const Common& common, DeviceIndex device) {
  Console console(common);
  const std::optional<DeviceTime> known =
      console.loop.run(console.pool.servers()).policy.removed_at(raw(device));
  const DeviceTime at = known.value_or(next_second());
  return conclude(common, console.loop.run(console.pool.remove(device, at)),
                  fmt::format("Device {} had left the pool by {}.", raw(device), log::format_time(at)),
                  {{"index", raw(device)}, {"blocks_lost", nullptr}});
}

int remove_device(const Common& common, const DeviceFlags& flags) {
  cluster::Editor editor(common.dir);
  const unsigned index = flags.index.value_or(0);
  if (const auto& all = editor.config().devices; flags.force && index < all.size() && all[index].removed)
    return date_removal(common, DeviceIndex{} + index);
  DeviceConsole device(common, flags);
  const std::string text = editor.without_device(device.index());
  const control::PoolStatus pool = device.status();
  refuse_if_a_host_is_forgotten(editor.config(), pool);
  control::Heads heads = pool.devices[device.index()].heads;
  if (!flags.force) refuse_if_held(heads, device.index());
  if (!has_another(pool, device.index())) refuse_the_last();
  if (heads.ok()) heads = empty_out(device, pool.policy.devices[device.index()].duty, flags.force);
  // A device that seems dead may come back before every host has the new file, and must then grant nothing.
  const DeviceTime removed_at = next_second();
  control::ChangeOutcome outcome = device.remove(removed_at);
  std::erase_if(outcome.unreached, [&](const auto& each) { return raw(each.device) == device.index(); });
  if (!outcome.saved) require_complete(common, outcome);  // the next run needs the entry
  // The edit stops the device, and its log shows that it is whole by reaching that second.
  std::this_thread::sleep_for(std::min<Duration>(removed_at - std::chrono::system_clock::now(), 1s));
  editor.commit(text);

  const cluster::Config& config = editor.config();
  if (cluster::read_pids(config.dir).supervisor()) free_once_stopped(config, device.index());
  std::string said = fmt::format("Removed device {}; the pool now has {}.", device.index(),
                                 cluster::format_blocks(config.capacity()));
  if (!heads.ok()) said += " It did not answer, so whatever was held on it is lost.";
  if (!cluster::machine_folder(config, "").empty()) {
    said +=
        fmt::format(" Copy cluster.toml to every machine; none needs a restart. Then disable tenure-pool@{}.",
                    device.index());
  }
  report(common,
         {{"index", device.index()},
          {"blocks_lost", heads.ok() ? nlohmann::json(heads.held()) : nlohmann::json()}},
         said);
  require_complete(common, outcome);
  return 0;
}

void which_device(CLI::App& app, DeviceFlags& flags) {
  add_count(app, "N", flags.index, "The device's index, counted from 0")->required();
}

const Command kDrain("device drain", "Stop new claims on a device, and ask for its blocks", drain,
                     [](CLI::App& app, DeviceFlags& flags) {
                       which_device(app, flags);
                       add_time(app, "--wait", flags.wait,
                                "How long to wait until it is empty (default: 60s)");
                     });

const Command kUndrain("device undrain", "Let a drained device grant claims again", undrain,
                       [](CLI::App& app, DeviceFlags& flags) {
                         which_device(app, flags);
                         app.add_flag("--force", flags.force,
                                      "Even if its removal has begun, once that was interrupted");
                       });

const Command kRemove("device remove", "Take a device out of the pool", remove_device,
                      [](CLI::App& app, DeviceFlags& flags) {
                        which_device(app, flags);
                        app.add_flag("--force", flags.force,
                                     "Even if blocks are still held on it, or it does not answer");
                      });

}  // namespace
}  // namespace tenure::cli
