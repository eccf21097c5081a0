#include "device/memory/gate.h"

#include "device/memory/request.h"

namespace tenure::device {

Admission Gate::admit(const Identity& identity) {
  if (!is_well_formed(identity)) return {Status::kBadRequest};
  const bool any_device = identity.device == DeviceId{} && identity.incarnation == Incarnation{};
  if (!any_device && identity.device != memory_.superblock().info.id) {
    return {Status::kWrongDevice, FenceCause::kDeviceLost};
  }
  if (identity.role != Role::kManager && is_revoked(identity)) {
    return {Status::kBadKey, FenceCause::kKeyRevoked};
  }

  std::unique_lock lock(admitting_);
  const Session session{identity, ++sessions_};
  // A fenced worker's new connection must not replace that of the worker which has its slot now.
  if (identity.role == Role::kWorker && check_tenancy(identity).status == Status::kOk) {
    const uint64_t replaced = std::atomic_ref(newest_serial(identity)).exchange(session.serial);
    lock.unlock();
    if (replaced != 0) lanes_.drain(Lanes::concern_of(identity.head));
  }
  return {.session = session};
}

GateVerdict Gate::check_tenancy(const Identity& identity) const {
  const HeadRecord& head = memory_.head(identity.head);
  const Tenancy tenancy = get(head.tenancy);
  if (tenancy != Tenancy(identity.incarnation, Standing::kLive)) {
    const bool was_last = tenancy.number() == identity.incarnation + (tenancy.is_live() ? 1 : 0);
    return {Status::kFenced, was_last ? static_cast<FenceCause>(get(head.cause)) : FenceCause::kNone};
  }
  if (identity.role == Role::kWorker &&
      get(memory_.slot(identity.head, identity.slot).tenancy) != Tenancy(identity.epoch, Standing::kLive)) {
    return {Status::kFenced, FenceCause::kWorkerGone};
  }
  return {};
}

GateVerdict Gate::check(const Session& session, Op op) const {
  const Identity& identity = session.identity;
  if (identity.role == Role::kManager) return {};
  if (is_revoked(identity)) return {Status::kBadKey, FenceCause::kKeyRevoked};
  if (identity.role == Role::kAgent) {
    if (op == Op::kAttach || op == Op::kFence) return {};  // these rest on the head's key alone
    if (identity.incarnation == Incarnation{}) return {op == Op::kLoad ? Status::kOk : Status::kDenied};
    return check_tenancy(identity);
  }
  const GateVerdict verdict = check_tenancy(identity);
  if (verdict.status == Status::kOk && get(newest_serial(identity)) != session.serial) {
    return {Status::kReplaced};
  }
  return verdict;
}

}  // namespace tenure::device
