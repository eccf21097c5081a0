#include "daemons/manager/silence.h"

#include "core/protocol/grace.h"
#include "core/protocol/home_devices.h"
#include "core/protocol/rest.h"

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

Silence::Vigil vigil_of(int64_t polls, DeviceTime since) {
  constexpr int64_t kMostPolls = control::kLongestSilence / kPollInterval;
  return {static_cast<uint64_t>(std::min(polls, kMostPolls)),
          static_cast<uint64_t>(since.time_since_epoch() / 1ms + 1)};
}

// Offers wait for a stopped agent, but its workers' claims only while those beat.
DeviceTime next_fence_from(const HeadRecord& record) {
  return record.owned > 0 ? record.grace_until : control::end_of_grace(record);
}

}  // namespace

int64_t Silence::Vigil::polls_since(DeviceTime time) const {
  const Duration later = std::max<Duration>(time - DeviceTime(static_cast<int64_t>(since_ms) * 1ms), 0s);
  return std::max<int64_t>(static_cast<int64_t>(polls) - (later + kPollInterval - 1ns) / kPollInterval, 0);
}

void Silence::start_over() {
  for (Watched& watched : heads_) {
    watched.quiet = -watched.rest;
    watched.unheard = 0;
  }
  interrupted_ = true;
}

std::vector<Fence> Silence::observe(const control::Heads& poll) {
  const auto board = control::ManagersBoard::of(poll.header);
  const control::Policy stored = poll.pool_policy();
  const control::PoolPolicy& policy = stored.pool;
  const DeviceTime suspended_until = stored.suspension_end(raw(index_));
  if (std::exchange(device_, poll.id) != poll.id || poll.now < suspended_until) heads_.clear();
  const Duration most = std::max(policy.silence(), kMostSilence);
  const auto vigil = std::bit_cast<Vigil>(board.watched);
  const int64_t limit = policy.silence() / kPollInterval;
  news_.reset();
  to_wake_.clear();
  const bool counts = !std::exchange(interrupted_, false);

  heads_.resize(poll.records.size());
  size_t live = 0;
  size_t suspects = 0;
  size_t away = 0;  // by leave, so their silence says nothing about the network
  size_t late = 0;
  size_t resting = 0;
  int64_t longest = 0;
  for (size_t head = 0; head < heads_.size(); ++head) {
    const HeadRecord& record = poll.records[head];
    Watched& watched = heads_[head];
    const DeviceTime graced_until = next_fence_from(record);
    const DeviceTime silent_since = std::max({silent_from(record), suspended_until, graced_until});
    const int64_t rest = record.tenancy.is_live() ? rest_of(record) / kPollInterval : 0;
    Hearing& hearing = (*hearings_)[head];
    if (std::exchange(watched.beats_anywhere, hearing.beats) != hearing.beats) watched.unheard = 0;
    watched.lateness = std::max<int64_t>(watched.lateness - 1, 0);
    if (!record.tenancy.is_live() || record.tenancy != watched.tenancy) {
      if (record.tenancy.is_live()) {
        hearing = {hearing.beats + 1};
      } else if (record.cause == raw(FenceCause::kSilence) && watched.unheard + kSuspectPolls >= limit) {
        hearing.given_up = true;
      }
      watched = {record.tenancy, record.beat, 0, rest};
      // It leaves a few polls for this manager to see for itself.
      if (record.tenancy.is_live() && poll.now >= suspended_until && vigil.polls_since(silent_since) > 0) {
        watched.quiet_in_all =
            std::min(vigil.polls_since(silent_since), most / kPollInterval - kSuspectPolls);
      }
    } else if (record.beat != watched.beat) {
      const int64_t lateness = watched.lateness + (watched.quiet >= kSuspectPolls ? kLateMemory : 0);
      watched = {record.tenancy, record.beat, std::min(lateness, kMostLateness), rest};
      hearing = {hearing.beats + 1};
    } else if (counts) {
      ++watched.quiet;
      if (poll.now >= graced_until) ++watched.quiet_in_all;
      ++watched.unheard;
    }
    // A late beat, or a worker's, may have been stored over a resting one.
    const bool oversleeps = rest > 0 ? record.owned + record.offered > 0
                                     : watched.quiet >= kSuspectPolls && policy.split.value() > kHomeDevices;
    if (oversleeps && !std::exchange(watched.woken, true)) to_wake_.push_back(static_cast<Head>(head));
    resting += rest > 0 ? 1 : 0;
    away +=
        rest > 0 && watched.quiet < kSuspectPolls && watched.quiet + rest + kSuspectPolls >= limit ? 1 : 0;
    late += rest == 0 && watched.lateness > kLateMemory ? 1 : 0;
    live += record.tenancy.is_live() ? 1 : 0;
    // A short grace is that of workers who stand in, and should be beating.
    if (watched.quiet >= kSuspectPolls) ++(graced_until > poll.now + kGraceStep ? away : suspects);
    if (watched.quiet >= kSuspectPolls && graced_until <= poll.now && watched.quiet_in_all > longest) {
      longest = watched.quiet_in_all;
      news_ = vigil_of(longest, silent_since);
      if (longest <= vigil.polls_since(silent_since)) news_.reset();
    }
  }

  // Hosts do not all come back in the same poll, so the stragglers get a whole timeout.
  const bool was_mass = std::exchange(mass_, live >= kFewestForMass && suspects * 2 > live - away);
  if (was_mass && !mass_) {
    for (Watched& watched : heads_) watched.quiet = -1 - watched.rest;  // it begins with the next poll
  }

  congested_ = live >= kFewestForMass && late * kCongestedPart > std::max(live - resting, kFewestForMass);

  std::vector<Fence> fences;
  for (size_t head = 0; head < heads_.size(); ++head) {
    const Watched& watched = heads_[head];
    const bool excused = mass_ || congested_ || watched.lateness > kLateMemory;
    const bool follows =
        watched.rest > 0 && (*hearings_)[head].given_up && watched.quiet + watched.rest >= limit;
    const bool overdue = follows || (!excused && watched.quiet * kPollInterval >= policy.silence()) ||
                         watched.quiet_in_all * kPollInterval >= most;
    if (overdue && poll.now >= next_fence_from(poll.records[head])) {
      const bool workers_only = poll.now < control::end_of_grace(poll.records[head]);
      fences.push_back({watched.tenancy.number(), watched.beat, static_cast<Head>(head), FenceCause::kSilence,
                        static_cast<uint8_t>(workers_only)});
    }
  }
  return fences;
}

}  // namespace tenure::manager
