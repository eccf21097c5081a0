#include "daemons/manager/answerer.h"

#include <fmt/core.h>

namespace tenure::manager {
namespace {

constexpr Duration kUsualWait = 2s;

}  // namespace

Answerer::Answerer(Runtime& runtime, Membership membership, control::Replicas& replicas,
                   control::Policy& policy)
    : runtime_(runtime),
      own_(membership),
      start_(runtime.random() >> 38),
      replicas_(replicas),
      policy_(policy),
      waits_since_(runtime.now()) {}

// An answer that is lost is sent again, since the next reading shows that.
void Answerer::answer(const Copies& copies, bool is_saved, std::bitset<kMaxDevices> doubted) {
  for (size_t device = 0; is_member() && device < copies.size(); ++device) {
    const control::Replica& copy = copies[device];
    // Without its disk it has nothing to give new memory, and must not pass for one that has.
    if (!copy.ok() || !(own_.has_disk || is_ready() || copy.admitting())) continue;
    const ServerName listed = copy.file().address;
    if (listed != copy.roll.server &&
        listed == control::server_name(replicas_.sites()[device].endpoint.address)) {
      store(device, copy, DeviceFile::kDialledOffset, bytes_of(uint64_t{raw(listed)}));
    }
    const bool is_sure = is_ready() && !doubted[device];
    const ManagerAnswer answer{static_cast<uint32_t>(copy.roll.question), start_, own_.managers, is_sure,
                               is_saved};
    if (answer != copy.roll.answers[own_.index]) {
      store(device, copy, Roll::kOffset + offsetof(Roll, answers) + own_.index * sizeof answer,
            bytes_of(answer));
    }
  }
}

void Answerer::store(size_t device, const control::Replica& copy, size_t offset, ByteView word) {
  const control::ManagerPort& port = replicas_.ports()[device];
  std::optional<Channel>& channel = channels_[device];
  if (!channel || channel->identity().device != copy.heads.id) {
    channel.emplace(runtime_, port.site.tcp(), port.credential(copy.heads.id, Purpose::kWatch));
  }
  std::ignore = channel->store(port.layout.header.start + offset, word);
}

Task<bool> Answerer::catch_up(const Copies& copies) {
  if (is_ready()) {
    question_.reset();
    obstacle_.clear();
    co_return false;
  }
  if (!question_ || std::ranges::none_of(copies, &control::Replica::ok)) waits_since_ = runtime_.now();
  if (!question_) {
    question_.emplace(replicas_);
    read_.reset();
  }
  for (size_t device = 0; device < copies.size(); ++device) {
    read_[device] = read_[device] || copies[device].ok();
    if (copies[device].ok()) list_more_[device] = copies[device].file().managers > own_.managers;
    if (policy_.removes(device) || copies[device].heads.is_removed()) list_more_.reset(device);
  }
  obstacle_ = obstacle(copies, question_->answers_in(copies));
  if (!obstacle_.empty()) {
    co_await question_->put(copies);
    co_return false;
  }
  if (policy_.managers.value() != own_.managers) {
    policy_.managers = {policy_.managers == Setting() ? 1 : policy_.reserve_counter(), 0, own_.managers};
  }
  own_.has_caught_up = true;
  question_.reset();
  co_return true;
}

std::string Answerer::obstacle(const Copies& copies, const control::Answers& answers) const {
  if (!is_member()) return "its cluster.toml no longer lists it; stop it";
  const unsigned pool = policy_.managers.value();
  if (pool == own_.managers && answers.suffice_to_read()) return "";
  const std::string differs = fmt::format(
      "its cluster.toml has {} [[manager]] and the pool has {}, so it answers no device and saves no change",
      own_.managers, pool);
  // Those that are left might all have missed a change.
  if (own_.managers < needed_to_read(pool))
    return differs + "; give it the current file, or take managers away one at a time";
  // Half of the managers may have gone back to an old file, and the other half run on.
  if (own_.managers < needed_to_save(pool) && list_more_.any())
    return differs + "; give every manager and every device the current file";
  ManagerSet heard = answers.listing(own_.managers);
  heard[own_.index] = own_.has_disk || std::ranges::any_of(copies, &control::Replica::has_policy);
  if (!heard[own_.index]) return "it has no disk, and no device has the policy; restart it with its folder";
  if (heard.count() == own_.managers) return own_.managers == 1 ? obstacle_alone(copies) : "";
  if (pool != 0 && pool != own_.managers)
    return differs + "; give every manager the same file, and start them all";
  return "it waits for the other managers, and until then answers no device and saves no change; start every "
         "manager";
}

// No other disk can correct one that went back.
std::string Answerer::obstacle_alone(const Copies& copies) const {
  const std::vector<control::Site>& sites = replicas_.sites();
  size_t devices = std::max<size_t>(sites.size(), policy_.pool.split.value());
  for (const control::Replica& copy : copies) {
    // Its file may have gone back with its disk, and new memory has no count of its own.
    if (!copy.admitting()) devices = std::max<size_t>(devices, copy.file().devices);
  }
  for (size_t device = 0; device < devices; ++device) {
    if (read_[device] || policy_.removes(device) || (device < sites.size() && sites[device].removed))
      continue;
    return fmt::format(
        "it is the only manager, so it answers no device and saves no change until it has read device {0}; "
        "{1}",
        device,
        device < sites.size()
            ? "start that device, or if it is gone for good, run `tenure device remove --force`"
            : "give it the current cluster.toml");
  }
  return "";
}

std::string Answerer::problem() const { return runtime_.now() - waits_since_ < kUsualWait ? "" : obstacle_; }

}  // namespace tenure::manager
