#include "bench/injector.h"

#include <spdlog/sinks/basic_file_sink.h>

#include <numeric>

namespace tenure::bench {
namespace {

bool kills(const Injection& injection) {
  return injection.action == Action::kKill || injection.action == Action::kWipe;
}

}  // namespace

Injector::Injector(const RunContext& context, Testbed& testbed, const std::vector<Injection>& plan)
    : context_(context),
      testbed_(testbed),
      notes_(std::make_shared<spdlog::logger>(
          "", std::make_shared<spdlog::sinks::basic_file_sink_st>(context.folder / "faults.out"))),
      holds_(context.workload.workers()) {
  std::ranges::copy_if(plan, std::back_inserter(plan_),
                       [&](const Injection& injection) { return testbed.suffers(injection); });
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

void Injector::inflict(std::span<const Injection> injections) {
  const Instant time = now();
  std::vector<ProcessName> killed;
  for (const Injection& injection : injections) {
    standing_.emplace(injection.until, injection);
    note(injection, "begins");
    for (const uint32_t worker : workers_hit_by(injection)) {
      ++holds_[worker];
      context_.board.seat(worker).clear_at = Instant::max();
    }
    if (injection.target == Party::kDevice) {
      Outage& outage = context_.board.run_state().outages[injection.index];
      if (!outage.lasts()) outage.from = time;
      outage.until = Instant::max();
    }
    for (const ProcessName member : processes_of(injection)) {
      if (injection.action == Action::kPause) context_.processes.signal(member, SIGSTOP);
      if (kills(injection)) killed.push_back(member);
    }
  }
  context_.processes.kill(killed);
  bury(killed, time);
  for (const Injection& injection : injections) testbed_.inflict(injection, time);
}

void Injector::note(const Injection& injection, std::string_view what) {
  notes_->info("{} of {} {} {}", name_of(injection.action), name_of(injection.target), injection.index, what);
  notes_->flush();
}

void Injector::relieve(const Injection& injection) {
  note(injection, "ends");
  for (const uint32_t worker : workers_hit_by(injection)) {
    if (--holds_[worker] == 0) context_.board.seat(worker).clear_at = now();
  }
  testbed_.relieve(injection);
  for (const ProcessName member : processes_of(injection)) {
    if (injection.action == Action::kPause) context_.processes.signal(member, SIGCONT);
    if (kills(injection)) context_.processes.start(member);
  }
}

void Injector::bury(std::span<const ProcessName> killed, Instant time) {
  const auto was_killed = [&](ProcessName member) { return std::ranges::count(killed, member) > 0; };
  for (const ProcessName member : killed) {
    if (member.party != Party::kWorker) continue;
    context_.board.seat(member.index).stage = Stage::kJoining;
    context_.board.seat(member.index).reserved = 0;
  }
  for (Life& life : context_.ledger.lives()) {
    if (!life.named || life.ended() || !was_killed({Party::kWorker, life.name.worker})) continue;
    life.lapsed_at = time;
    orphans_.push_back(&life);
  }
}

// No record tells when a slot was fenced. Its agent does that as soon as no fault holds it or the device.
void Injector::vacate_orphans() {
  std::erase_if(orphans_, [this](Life* life) {
    if (context_.board.run_state().outages[raw(life->name.device)].lasts()) return false;
    for (const auto& [until, injection] : standing_) {
      if (injection.is_on_host_or_agent() && injection.index == raw(life->name.head)) return false;
    }
    if (life->vacated_at.load() == Instant()) life->vacated_at = now() + 1s;
    return true;
  });
}

std::vector<uint32_t> Injector::workers_hit_by(const Injection& injection) const {
  if (injection.target == Party::kWorker) return {injection.index};
  std::vector<uint32_t> workers(injection.is_on_host_or_agent() ? context_.workload.workers_per_host : 0);
  std::iota(workers.begin(), workers.end(), injection.index * workers.size());
  return workers;
}

// A host's agent comes first. It must not see its workers die, and they need it to start.
std::vector<ProcessName> Injector::processes_of(const Injection& injection) const {
  if (injection.target != Party::kHost) return {{injection.target, injection.index}};
  std::vector<ProcessName> members;
  if (context_.processes.has({Party::kAgent, injection.index}))
    members.push_back({Party::kAgent, injection.index});
  for (const uint32_t worker : workers_hit_by(injection)) members.push_back({Party::kWorker, worker});
  return members;
}

}  // namespace tenure::bench
