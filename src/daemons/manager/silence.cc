#include "daemons/manager/silence.h"

namespace tenure::manager {
namespace {

constexpr int64_t kSuspectPolls = 500ms / kPollInterval;  // longer than any gap between healthy beats
constexpr size_t kFewestForMass = 8;
constexpr Duration kMostSilence = 30s;
// Beats that keep coming late show congestion, in which TCP may hold one up for longer than any timeout. Each
// is remembered for this many polls, after the last has been forgotten.
constexpr int64_t kLateMemory = 5s / kPollInterval;
constexpr int64_t kMostLateness = 3 * kLateMemory;
constexpr size_t kCongestedPart = 8;  // of the hosts, whose lateness speaks for the rest too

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
  size_t late = 0;
  for (size_t head = 0; head < heads_.size(); ++head) {
    const HeadRecord& record = poll.records[head];
    Watched& watched = heads_[head];
    watched.lateness = std::max<int64_t>(watched.lateness - 1, 0);
    if (!record.tenancy.is_live() || record.tenancy != watched.tenancy) {
      watched = {record.tenancy, record.beat};
    } else if (record.beat != watched.beat) {
      const int64_t lateness = watched.lateness + (watched.quiet >= kSuspectPolls ? kLateMemory : 0);
      watched = {record.tenancy, record.beat, std::min(lateness, kMostLateness)};
    } else if (counts) {
      ++watched.quiet;
      ++watched.quiet_in_all;
    }
    late += watched.lateness > kLateMemory ? 1 : 0;
    live += record.tenancy.is_live() ? 1 : 0;
    suspects += watched.quiet >= kSuspectPolls && poll.now >= control::end_of_grace(record) ? 1 : 0;
  }

  // Hosts do not all come back in the same poll, so the stragglers get a whole timeout.
  const bool was_mass = std::exchange(mass_, live >= kFewestForMass && suspects * 2 > live);
  if (was_mass && !mass_) {
    for (Watched& watched : heads_) watched.quiet = -1;  // it begins with the next poll
  }

  congested_ = live >= kFewestForMass && late * kCongestedPart > live;

  const Duration most = std::max(policy.silence(), kMostSilence);
  std::vector<Fence> fences;
  for (size_t head = 0; head < heads_.size(); ++head) {
    const Watched& watched = heads_[head];
    const bool excused = mass_ || congested_ || watched.lateness > kLateMemory;
    const bool overdue = (!excused && watched.quiet * kPollInterval >= policy.silence()) ||
                         watched.quiet_in_all * kPollInterval >= most;
    if (overdue && poll.now >= control::end_of_grace(poll.records[head])) {
      fences.push_back(
          {watched.tenancy.number(), watched.beat, static_cast<Head>(head), FenceCause::kSilence});
    }
  }
  return fences;
}

}  // namespace tenure::manager
