#include "bench/injector.h"

#include <spdlog/sinks/basic_file_sink.h>

#include <numeric>

namespace tenure::bench {
namespace {

bool kills(const Blow& blow) { return blow.action == Action::kKill || blow.action == Action::kWipe; }

}  // namespace

Injector::Injector(const Venue& venue, Rig& rig, const std::vector<Blow>& plan)
    : venue_(venue),
      rig_(rig),
      notes_(std::make_shared<spdlog::logger>(
          "", std::make_shared<spdlog::sinks::basic_file_sink_st>(venue.folder / "faults.out"))),
      holds_(venue.workload.workers()) {
  std::ranges::copy_if(plan, std::back_inserter(plan_), [&](const Blow& blow) { return rig.suffers(blow); });
}

Duration Injector::next_due() const {
  return std::min(next_ < plan_.size() ? plan_[next_].from : Duration::max(),
                  standing_.empty() ? Duration::max() : standing_.begin()->first);
}

// However late it is, the steps keep their order.
void Injector::advance(Duration time) {
  for (Duration due = next_due(); due <= time; due = next_due()) {
    if (!standing_.empty() && standing_.begin()->first == due) {
      relieve(standing_.extract(standing_.begin()).mapped());
    } else {
      const size_t first = next_;
      while (next_ < plan_.size() && plan_[next_].from == due) ++next_;
      inflict(std::span(plan_).subspan(first, next_ - first));
    }
  }
  vacate_orphans();
}

void Injector::inflict(std::span<const Blow> blows) {
  const Instant time = now();
  std::vector<Member> killed;
  for (const Blow& blow : blows) {
    standing_.emplace(blow.until, blow);
    note(blow, "begins");
    for (const uint32_t worker : workers_hit_by(blow)) {
      ++holds_[worker];
      venue_.board.seat(worker).clear_at = Instant::max();
    }
    if (blow.target == Party::kDevice) {
      Outage& outage = venue_.board.cues().outages[blow.index];
      if (!outage.lasts()) outage.from = time;
      outage.until = Instant::max();
    }
    for (const Member member : processes_of(blow)) {
      if (blow.action == Action::kPause) venue_.crew.signal(member, SIGSTOP);
      if (kills(blow)) killed.push_back(member);
    }
  }
  venue_.crew.kill(killed);
  bury(killed, time);
  for (const Blow& blow : blows) rig_.inflict(blow, time);
}

void Injector::note(const Blow& blow, std::string_view what) {
  notes_->info("{} of {} {} {}", name_of(blow.action), name_of(blow.target), blow.index, what);
  notes_->flush();
}

void Injector::relieve(const Blow& blow) {
  note(blow, "ends");
  for (const uint32_t worker : workers_hit_by(blow)) {
    if (--holds_[worker] == 0) venue_.board.seat(worker).clear_at = now();
  }
  rig_.relieve(blow);
  for (const Member member : processes_of(blow)) {
    if (blow.action == Action::kPause) venue_.crew.signal(member, SIGCONT);
    if (kills(blow)) venue_.crew.start(member);
  }
}

void Injector::bury(std::span<const Member> killed, Instant time) {
  const auto was_killed = [&](Member member) { return std::ranges::count(killed, member) > 0; };
  for (const Member member : killed) {
    if (member.party == Party::kWorker) venue_.board.seat(member.index).stage = Stage::kJoining;
  }
  for (Life& life : venue_.ledger.lives()) {
    if (!life.named || life.ended() || !was_killed({Party::kWorker, life.name.worker})) continue;
    life.lapsed_at = time;
    orphans_.push_back(&life);
  }
}

// No record tells when a slot was fenced. Its agent does that as soon as no fault holds it or the device.
void Injector::vacate_orphans() {
  std::erase_if(orphans_, [this](Life* life) {
    if (venue_.board.cues().outages[raw(life->name.device)].lasts()) return false;
    for (const auto& [until, blow] : standing_) {
      if (blow.is_on_host_or_agent() && blow.index == raw(life->name.head)) return false;
    }
    if (life->vacated_at.load() == Instant()) life->vacated_at = now() + 1s;
    return true;
  });
}

std::vector<uint32_t> Injector::workers_hit_by(const Blow& blow) const {
  if (blow.target == Party::kWorker) return {blow.index};
  std::vector<uint32_t> workers(blow.is_on_host_or_agent() ? venue_.workload.workers_per_host : 0);
  std::iota(workers.begin(), workers.end(), blow.index * workers.size());
  return workers;
}

// A host's agent comes first. It must not see its workers die, and they need it to start.
std::vector<Member> Injector::processes_of(const Blow& blow) const {
  if (blow.target != Party::kHost) return {{blow.target, blow.index}};
  std::vector<Member> members;
  if (venue_.crew.has({Party::kAgent, blow.index})) members.push_back({Party::kAgent, blow.index});
  for (const uint32_t worker : workers_hit_by(blow)) members.push_back({Party::kWorker, worker});
  return members;
}

}  // namespace tenure::bench
