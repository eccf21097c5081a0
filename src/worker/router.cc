#include "worker/router.h"

namespace tenure::worker {
namespace {

constexpr Duration kQuietMeansDown = 50ms;
constexpr Duration kProbeInterval = 100ms;
// A worker stays on one device, and so needs one connection, until that device is this full.
constexpr double kCrampedShare = 0.12;
constexpr Duration kCrampedProbeInterval = 25ms;
// Room is compared by ratio, since a lead of one point is nothing at half full and everything at 99%.
constexpr double kWorthMoving = 1.5;
constexpr double kWorthReturning = 0.85;
constexpr double kAmpleShare = 0.15;
constexpr double kNoiseShare = 0.002;

void add(Traffic& sum, Port& port) {
  sum.requests += port.claims().requests_sent();
  sum.cases.sent += port.cas_counts().sent;
  sum.cases.missed += port.cas_counts().missed;
}

}  // namespace

void Router::update(const Grant& grant) {
  std::erase_if(retired_, [](const auto& tenant) { return tenant.use_count() == 1; });
  if (grant.devices.size() > tenants_.size()) {
    tenants_.resize(grant.devices.size());
    usual_ = (raw(grant.head) + raw(grant.slot)) % tenants_.size();
    preferred_.fill(usual_);
  }
  grant_ = grant;
  for (size_t device = 0; device < grant.devices.size(); ++device) {
    const Ticket& ticket = grant.devices[device];
    std::shared_ptr<Tenant>& tenant = tenants_[device];
    if (!ticket.credential) continue;
    if (tenant && tenant->port.identity().same_tenancy(ticket.credential->identity)) {
      tenant->port.claims().rekey(*ticket.credential);
      tenant->port.bulk().rekey(*ticket.credential);
      continue;
    }
    if (auto old = std::exchange(tenant, std::make_shared<Tenant>(runtime_, ticket))) {
      const bool same_memory = old->port.identity().device == tenant->port.identity().device;
      retire(std::move(old), same_memory ? ticket.cause : FenceCause::kDeviceLost);
    }
  }
}

void Router::end_all(FenceCause cause) {
  for (std::shared_ptr<Tenant>& tenant : tenants_) {
    if (tenant) retire(std::exchange(tenant, nullptr), cause);
  }
}

void Router::retire(std::shared_ptr<Tenant> tenant, FenceCause cause) {
  Port& port = retired_.emplace_back(std::move(tenant))->port;
  add(past_, port);
  port.lose(cause);
  port.claims().shut(Status::kFenced, port.cause());
  port.bulk().shut(Status::kFenced, port.cause());
}

bool Router::answers(size_t device) const {
  return is_live(device) && !tenants_[device]->port.claims().seems_down(kQuietMeansDown);
}

std::optional<size_t> Router::choose(bool contiguous, DeviceSet tried, bool desperate) {
  if (devices() > 1) seek_room();
  // Each worker walks the devices by its own stride, so that one device's workers spread over all the others.
  const size_t first = preferred_[contiguous ? 1 : 0];
  const size_t skip = devices() > 1 ? raw(grant_.head) / devices() : 0;
  for (size_t step = 0; step < devices(); ++step) {
    const size_t device = step == 0 ? first : (first + 1 + (skip + step) % (devices() - 1)) % devices();
    if (!tried[device] && (desperate ? is_live(device) : answers(device))) return device;
  }
  return std::nullopt;
}

void Router::look_around(size_t from, Need need) {
  need.gave_way = tenants_[from]->placement.gauge().wary();
  for (size_t device = 0; device < devices(); ++device) {
    if (device == from || !answers(device)) continue;
    Placement& placement = tenants_[device]->placement;
    if (placement.gauge().scarce() && !placement.gauge().gives_way(need)) placement.probe();
  }
}

// Goes back to the usual device when that has room, which evens the load, or else on to a roomier one.
void Router::seek_room() {
  const Instant now = runtime_.now();
  if (now < next_probe_) return;
  const auto room = [this](size_t device) {
    return answers(device) ? tenants_[device]->placement.gauge().free_share() : 0;
  };
  const double here = room(preferred_[0]);
  const double enough =
      probed_ == usual_ ? std::min(here * kWorthReturning, kAmpleShare) : here * kWorthMoving;
  if ((probed_ == usual_ || here < kCrampedShare) && room(probed_) > enough + kNoiseShare) {
    preferred_.fill(probed_);
  }
  const bool cramped = room(preferred_[0]) < kCrampedShare;
  probed_ = cramped ? runtime_.random() % devices() : usual_;
  next_probe_ = now + (cramped ? kCrampedProbeInterval : kProbeInterval);
  if (probed_ != preferred_[0] && is_live(probed_)) tenants_[probed_]->placement.probe();
}

Traffic Router::traffic() const {
  Traffic sum = past_;
  for (const auto& tenant : tenants_) {
    if (tenant) add(sum, tenant->port);
  }
  return sum;
}

}  // namespace tenure::worker
