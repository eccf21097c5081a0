#include "worker/router.h"

namespace tenure::worker {
namespace {

void add(Traffic& sum, Port& port) {
  sum.requests += port.claims().requests_sent();
  sum.cases.sent += port.cas_counts().sent;
  sum.cases.missed += port.cas_counts().missed;
}

}  // namespace

void Router::update(const Grant& grant) {
  std::erase_if(retired_, [](const auto& tenant) { return tenant.use_count() == 1; });
  tenants_.resize(std::max(tenants_.size(), grant.devices.size()));
  grant_ = grant;
  for (size_t device = 0; device < grant.devices.size(); ++device) {
    const Ticket& ticket = grant.devices[device];
    std::shared_ptr<Tenant>& tenant = tenants_[device];
    if (ticket.removed && tenant) retire(std::exchange(tenant, nullptr), FenceCause::kDeviceLost);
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
  return is_live(device) && !tenants_[device]->port.claims().seems_down();
}

DeviceSet Router::answering() const {
  DeviceSet found;
  for (size_t device = 0; device < devices(); ++device) found[device] = answers(device);
  return found;
}

Traffic Router::traffic() const {
  Traffic sum = past_;
  for (const auto& tenant : tenants_) {
    if (tenant) add(sum, tenant->port);
  }
  return sum;
}

}  // namespace tenure::worker
