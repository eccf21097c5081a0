#include "daemons/manager/manager.h"

#include "control/pool/allotments.h"
#include "daemons/manager/device_manager.h"

namespace tenure::manager {
namespace {

// Commands ask for the policy to be settled when they change it. This periodic run finishes the work of a
// command that died before it asked. It also restores the allotments of a host that has released what it held
// above its part of a device.
constexpr Duration kSettleInterval = 1s;
// Managers that are in step can each win a round's CAS on another device, and so all lose, every time. After
// a lost round each begins the next this much later than the one before it.
constexpr Duration kTurn = 5ms;
constexpr Duration kHurryLasts = 200ms;
// A round spoils any that is under way, so on a slow link the loser must leave the winner time to end.
constexpr int kTripsOfARound = 8;

bool is_on_draining_device(Head head, std::span<const control::Replica> copies) {
  return std::ranges::any_of(copies, [head](const control::Replica& copy) {
    return copy.ok() && copy.heads.header.is_draining() && copy.heads.of(head).owned > 0;
  });
}

}  // namespace

Manager::Manager(Runtime& runtime, const ManagerOptions& options, ManagerEnvironment& environment,
                 control::Policy saved)
    : runtime_(runtime),
      environment_(environment),
      index_(options.index),
      policy_(options.caught_up.value_or(saved)),
      on_disk_(std::move(saved)),
      replicas_(runtime, options.key, static_cast<Head>(options.index)),
      answerer_(runtime, {options.index, options.managers, options.has_disk, options.caught_up.has_value()},
                replicas_, policy_),
      policy_due_(runtime),
      save_due_(runtime),
      fair_shares_(
          runtime, replicas_, policy_, [this] { return polls(); }, policy_due_) {
  extend(options.devices);
  save_task_ = save_policy().in_background();
  policy_task_ = keep_policy().in_background();
}

Manager::~Manager() = default;

void Manager::extend(std::span<const control::Site> devices) {
  replicas_.extend(devices);
  while (devices_.size() < replicas_.ports().size()) {
    devices_.push_back(std::make_unique<DeviceManager>(replicas_.ports()[devices_.size()], environment_,
                                                       policy_, policy_due_, hearings_));
  }
  for (size_t device = 0; device < devices.size(); ++device) {
    if (!devices[device].removed || !devices_[device]) continue;
    const bool has_heard = devices_[device]->latest_poll().pool_policy().removes(device);
    devices_[device].reset();
    dismissals_[device] =
        dismiss(replicas_.ports()[device], has_heard, policy_, environment_.servers).in_background();
  }
}

std::vector<control::Heads> Manager::polls() const {
  std::vector<control::Heads> polls;
  polls.reserve(devices_.size());
  for (const auto& device : devices_)
    polls.push_back(device ? device->latest_poll() : control::Heads{Status::kRemoved});
  return polls;
}

std::string Manager::problem() const {
  for (const auto& device : devices_) {
    if (device && !device->problem().empty()) return device->problem();
  }
  return answerer_.problem();
}

// `was_ready`: before the settlement, or the devices may lack what made it so.
void Manager::answer(const std::vector<control::Replica>& copies, bool was_ready) {
  std::bitset<kMaxDevices> doubted;
  for (size_t device = 0; device < copies.size(); ++device)
    doubted[device] = !was_ready || (devices_[device] && devices_[device]->doubts(copies[device].heads));
  answerer_.answer(copies, policy_ == on_disk_, doubted);
  save_due_.notify();
}

// A round with a slow device takes seconds, and changes on the others must not wait for it.
Task<> Manager::answer_without_stragglers(bool& was_asked) {
  for (;;) {
    const std::bitset<kMaxDevices> stragglers = replicas_.stragglers();
    if (stragglers.none()) {
      co_await sleep(runtime_, kPollInterval);
      continue;
    }
    const bool was_ready = answerer_.is_ready();
    const std::vector<control::Replica> copies = co_await replicas_.settle_without(stragglers, policy_);
    answer(copies, was_ready);
    const bool is_asked = co_await policy_due_.wait(kSettleInterval);
    was_asked |= is_asked;
  }
}

Task<> Manager::keep_policy() {
  Instant next_round{};
  Instant hurries_until{};
  Runtime::Timer round_due;
  for (bool allotted = true, was_asked = false;;) {
    if (!std::exchange(was_asked, false)) co_await policy_due_.wait(kSettleInterval);
    if (!allotted) co_await sleep(runtime_, index_ * kTurn);
    const Task<> meanwhile = answer_without_stragglers(was_asked);
    const std::vector<control::Replica> copies = co_await replicas_.settle(policy_);
    for (size_t device = 0; device < copies.size(); ++device) {
      if (devices_[device]) devices_[device]->note_settling(copies[device].ok());
    }
    answer(copies, answerer_.is_ready());
    const bool has_caught_up = co_await answerer_.catch_up(copies);
    if (has_caught_up) policy_due_.notify();
    if (runtime_.now() < next_round) {
      round_due = runtime_.at(next_round, [this] { policy_due_.notify(); });
      continue;
    }
    const control::QuotaWants wants = fair_shares_.quota_wants();
    const std::vector<Head> due = control::allotments_due(replicas_, policy_, copies, wants);
    Task<bool> allotting = control::allot(replicas_, policy_, copies, due, wants);
    allotted = co_await allotting;
    // Such a host can move only what is left of its quota in each round.
    const auto moves = [&](Head head) { return wants.contains(head) && is_on_draining_device(head, copies); };
    if (std::ranges::any_of(due, moves)) hurries_until = runtime_.now() + kHurryLasts;
    if (allotted && runtime_.now() < hurries_until)
      round_due = runtime_.at(runtime_.now() + (1 + index_) * kTurn, [this] { policy_due_.notify(); });
    if (allotted) continue;
    const Duration lag = std::ranges::max_element(replicas_.ports(), {}, &control::ManagerPort::lag)->lag;
    next_round = runtime_.now() + (1 + index_) * kTripsOfARound * lag;
  }
}

// Apart from keep_policy(), so that a manager whose disk hangs does not act on an old policy.
Task<> Manager::save_policy() {
  for (;;) {
    while (policy_ == on_disk_) co_await save_due_.wait(kSettleInterval);
    const control::Policy policy = policy_;
    const bool is_saved = co_await environment_.save(policy);
    if (!is_saved) {
      co_await sleep(runtime_, kSettleInterval);
      continue;
    }
    on_disk_ = policy;
    policy_due_.notify();  // to say so
  }
}

}  // namespace tenure::manager
