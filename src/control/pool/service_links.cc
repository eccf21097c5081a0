#include "control/pool/service_links.h"

#include <fmt/core.h>

namespace tenure::control {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kProbeSpacing = 250ms;  // among all the probes that one device gets
constexpr int64_t kProbesAtOnce = 4;       // of one daemon in an interval. Most faults are on many paths
constexpr size_t kProbeBytes = 16 << 10;   // fills a jumbo frame
constexpr unsigned kLossesToTell = 2;      // one may be a device's restart

}  // namespace

ServiceLinks::ServiceLinks(Runtime& runtime, const Credential& credential, std::span<const Site> sites)
    : runtime_(runtime), credential_(credential.for_purpose(Purpose::kService)) {
  extend(sites);
}

void ServiceLinks::extend(std::span<const Site> sites) {
  constexpr Duration kPatience = 2s;
  while (channels_.size() < sites.size()) {
    Credential credential = credential_;
    credential.identity.device_index = DeviceIndex{} + channels_.size();
    channels_.emplace_back(runtime_, sites[channels_.size()].tcp(), credential, kPatience);
  }
  for (size_t device = 0; device < sites.size(); ++device) {
    channels_[device].follow(sites[device].tcp());
    if (sites[device].removed) {
      channels_[device].shut(Status::kRemoved, FenceCause::kNone);
    } else {
      channels_[device].reopen();  // an earlier list may have erred
    }
  }
}

Future<Reply> ServiceLinks::call(DeviceIndex device, const ServiceRequest& request, ByteView more) {
  return channels_.at(raw(device)).call(kServiceOp, bytes_of(request), more);
}

NoticeSender::NoticeSender(ServiceLinks& links, When when, std::function<std::string()> problem,
                           unsigned peers)
    : links_(links),
      when_(when),
      problem_(std::move(problem)),
      probe_interval_(std::max(kProbeInterval, peers * kProbeSpacing)),
      task_(run().in_background()) {}

Task<> NoticeSender::run() {
  for (bool was_in_trouble = false;;) {
    const std::string problem = trouble().substr(0, kMaxNoticeBytes);
    const bool due =
        std::exchange(was_in_trouble, !problem.empty()) || was_in_trouble || when_ == When::kAlways;
    while (paths_.size() < links_.size()) {
      // Daemons that start together must not probe together.
      const Duration lead(links_.runtime().random() % (round_of_probes() - kProbeInterval + 1ns).count());
      paths_.push_back({.probed_at = links_.runtime().now() - lead});
    }
    for (size_t device = 0; device < paths_.size(); ++device) {
      Task<>& sending = paths_[device].sending;
      if (!sending.running()) sending = tend(DeviceIndex{} + device, problem, due);
    }
    co_await sleep(links_.runtime(), kNoticeInterval);
  }
}

Duration NoticeSender::round_of_probes() const {
  return probe_interval_ * std::max<int64_t>(std::ssize(links_), kProbesAtOnce) / kProbesAtOnce;
}

std::string NoticeSender::trouble() const {
  const auto lossy =
      std::ranges::find_if(paths_, [](const Path& path) { return path.losses >= kLossesToTell; });
  if (lossy == paths_.end()) return problem_();
  return fmt::format(
      "small packets reach device {}, but large ones do not, or do not come back; check the MTU of every "
      "link on the way",
      lossy - paths_.begin());
}

Task<> NoticeSender::tend(DeviceIndex device, std::string problem, bool is_due) {
  if (is_due) co_await send(device, problem);
  Path& path = paths_[raw(device)];
  const Duration interval = path.losses == 0 ? round_of_probes() : probe_interval_;
  if (path.losses != 1 && links_.runtime().now() - path.probed_at < interval) co_return;
  path.probed_at = links_.runtime().now();
  // An answer to no question: the device reads all of it, and refuses it at the same length.
  const ServiceRequest probe{.call = ServiceCall::kAnswer};
  const Bytes filler(kProbeBytes);
  const Reply reply = co_await links_.call(device, probe, filler);
  bool lost = reply.status == Status::kBroken;
  if (lost) lost = co_await send(device, trouble().substr(0, kMaxNoticeBytes));
  path.losses = lost ? path.losses + 1 : 0;
}

Task<bool> NoticeSender::send(DeviceIndex device, std::string problem) {
  const ServiceRequest request{.id = config_, .call = ServiceCall::kNotice};
  // A device that is only just starting should hear of this daemon at once, and the channel paces its
  // dialling.
  for (const Instant until = links_.runtime().now() + kNoticeInterval; links_.runtime().now() < until;) {
    const Reply reply = co_await links_.call(device, request, bytes_of_all(problem));
    if (reply.status != Status::kBroken) co_return reply.ok();
  }
  co_return false;
}

std::string explain_failed_call(const Reply& reply) {
  if (!reply.payload.empty()) return std::string(text_of(reply.payload));
  return std::string(explain(reply.status));
}

}  // namespace tenure::control
