#include "control/pool/service_links.h"

namespace tenure::control {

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
    if (sites[device].removed) channels_[device].shut(Status::kRemoved, FenceCause::kNone);
  }
}

Future<Reply> ServiceLinks::call(DeviceIndex device, const ServiceRequest& request, ByteView more) {
  return channels_.at(raw(device)).call(kServiceOp, bytes_of(request), more);
}

NoticeSender::NoticeSender(ServiceLinks& links, When when, std::function<std::string()> problem)
    : links_(links), when_(when), problem_(std::move(problem)), task_(run().in_background()) {}

Task<> NoticeSender::run() {
  for (bool was_in_trouble = false;;) {
    const std::string problem = problem_().substr(0, kMaxNoticeBytes);
    const bool due =
        std::exchange(was_in_trouble, !problem.empty()) || was_in_trouble || when_ == When::kAlways;
    sending_.resize(links_.size());
    for (size_t device = 0; due && device < sending_.size(); ++device) {
      if (!sending_[device].running()) sending_[device] = send(DeviceIndex{} + device, problem);
    }
    co_await sleep(links_.runtime(), kNoticeInterval);
  }
}

Task<> NoticeSender::send(DeviceIndex device, std::string problem) {
  const ServiceRequest request{.id = config_, .call = ServiceCall::kNotice};
  // A device that is only just starting should hear of this daemon at once, and the channel paces its
  // dialling.
  for (const Instant until = links_.runtime().now() + kNoticeInterval; links_.runtime().now() < until;) {
    const Reply reply = co_await links_.call(device, request, bytes_of_all(problem));
    if (reply.status != Status::kBroken) break;
  }
}

std::string explain_failed_call(const Reply& reply) {
  if (!reply.payload.empty()) return std::string(text_of(reply.payload));
  return std::string(explain(reply.status));
}

}  // namespace tenure::control
