#include "daemons/manager/silence.h"

namespace tenure::manager {
namespace {

constexpr int64_t kSuspectPolls = 500ms / kPollInterval;  // longer than any gap between healthy beats
constexpr size_t kFewestForMass = 8;
constexpr Duration kMostSilence = 30s;

}  // namespace

void Silence::start_over() {
  for (Watched& watched : heads_) watched.quiet = 0;
  interrupted_ = true;
}

std::vector<Fence> Silence::observe(const control::Heads& poll) {
  const control::Policy stored = control::ManagersBoard::of(poll.header).pool_policy();
  const control::PoolPolicy& policy = stored.pool;
  if (std::exchange(device_, poll.id) != poll.id || poll.now < stored.suspension_end(raw(index_)))
    heads_.clear();
  const bool counts = !std::exchange(interrupted_, false);

  heads_.resize(poll.records.size());
  size_t live = 0;
  size_t suspects = 0;
  for (size_t head = 0; head < heads_.size(); ++head) {
    const HeadRecord& record = poll.records[head];
    Watched& watched = heads_[head];
    const bool same =
        record.tenancy.is_live() && record.tenancy == watched.tenancy && record.beat == watched.beat;
    if (same) {
      watched.quiet += counts ? 1 : 0;
      watched.quiet_in_all += counts ? 1 : 0;
    } else {
      watched = {record.tenancy, record.beat};
    }
    live += record.tenancy.is_live() ? 1 : 0;
    suspects += watched.quiet >= kSuspectPolls && poll.now >= record.grace_until ? 1 : 0;
  }

  // Hosts do not all come back in the same poll, so the stragglers get a whole timeout.
  const bool was_mass = std::exchange(mass_, live >= kFewestForMass && suspects * 2 > live);
  if (was_mass && !mass_) {
    for (Watched& watched : heads_) watched.quiet = -1;  // it begins with the next poll
  }

  const Duration most = std::max(policy.silence(), kMostSilence);
  std::vector<Fence> fences;
  for (size_t head = 0; head < heads_.size(); ++head) {
    const Watched& watched = heads_[head];
    const bool overdue = (!mass_ && watched.quiet * kPollInterval >= policy.silence()) ||
                         watched.quiet_in_all * kPollInterval >= most;
    if (overdue && poll.now >= poll.records[head].grace_until) {
      fences.push_back(
          {watched.tenancy.number(), watched.beat, static_cast<Head>(head), FenceCause::kSilence});
    }
  }
  return fences;
}

}  // namespace tenure::manager
