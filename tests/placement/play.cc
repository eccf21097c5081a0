#include "tests/placement/play.h"

#include "bench/demand.h"
#include "client/worker/evicting/insert.h"
#include "client/worker/worker_core.h"
#include "daemons/manager/manager.h"
#include "tests/placement/network.h"

namespace tenure::placement {
namespace {

using worker::Handle;

struct Run {
  const bench::Workload& workload;
  Network network{workload.seed};
  bench::Demand demand{workload};
  std::optional<Instant> start{};  // of the first phase
  PhaseFigures figures{.kinds = std::vector<KindFigures>(workload.kinds.size())};
  std::vector<device::Client> agents{};  // of each host on each device
  BlockCount held = 0;
  uint64_t unanswered = 0;
  bool contested = false;  // a claim has been refused or evicted since a tenth of the pool was last free
};

// The benchmark's mix of calls, for one worker.
class Player {
 public:
  Player(Run& run, uint32_t index, const Grant& grant, bool reserves)
      : run_(run),
        arrivals_(run.workload, run.demand, index),
        targets_(run.workload, run.demand, index),
        random_(index),
        kinds_(run.workload.kinds.size()),
        core_(run.network) {
    core_.update(grant);
    if (reserves) core_.refill().open(kMaxClaimBlocks, false, 1s, [](const Result<>&) {});
    if (std::ranges::none_of(run.workload.kinds, &bench::Kind::answers_requests)) return;
    core_.extents().on_release_request([this](const ReleaseRequest& request) { give_back(request); });
  }

  // Makes one claim towards the first phase's targets, of the kind that is furthest behind.
  bool fill() {
    const auto progress = [this](size_t kind) {
      return kinds_[kind].filled ? 2 : static_cast<double>(kinds_[kind].blocks) / targets_.at(0s, 0, kind);
    };
    size_t next = 0;
    for (size_t kind = 0; kind < kinds_.size(); ++kind) next = progress(kind) < progress(next) ? kind : next;
    if (kinds_[next].filled) return false;
    const BlockCount blocks = draw_size(next);
    kinds_[next].filled = static_cast<double>(kinds_[next].blocks + blocks) > targets_.at(0s, 0, next);
    if (!kinds_[next].filled) claim(next, blocks, now());
    return true;
  }

  void call_when_due() {
    if (arrivals_.due() == Duration::max()) return;
    next_call_ = run_.network.at(run_.start.value_or(now()) + arrivals_.due(), [this] {
      call(arrivals_.due());
      arrivals_.advance();
      call_when_due();
    });
  }

  // As if its host had died and been swept.
  void drop_all() {
    for (size_t kind = 0; kind < kinds_.size(); ++kind) {
      while (!kinds_[kind].claims.empty()) core_.drop(next_victim(kind));
    }
  }

  Job ring(size_t device) {
    co_await sleep(run_.network, run_.network.round_trip / 2);
    core_.extents().ring(device);
  }

  worker::Traffic traffic() const { return core_.router().traffic(); }
  Jobs& jobs() { return jobs_; }

 private:
  struct HeldKind {
    std::deque<Handle> claims;
    std::vector<Handle> pinned;
    BlockCount blocks = 0;
    uint32_t burst_left = 0;
    bool claiming = false;
    bool filled = false;
    bool retrying = false;
  };

  Instant now() const { return run_.network.now(); }
  BlockCount draw_size(size_t kind) { return bench::draw_size(run_.workload.kinds[kind], random_); }

  void call(Duration due) {
    double point = 0;
    for (const bench::Kind& each : run_.workload.kinds) point += each.calls;
    point *= random_.unit();
    size_t kind = 0;
    while ((point -= run_.workload.kinds[kind].calls) >= 0) ++kind;
    HeldKind& held = kinds_[kind];
    if (held.burst_left == 0) {
      const size_t phase = run_.demand.second_at(due).phase;
      held.burst_left = random_.between(1, run_.workload.phases[phase].burst);
      held.claiming = static_cast<double>(held.blocks) < targets_.at(due, phase, kind);
    }
    --held.burst_left;
    if (held.claiming) return claim(kind, draw_size(kind), now());
    if (held.claims.empty()) held.burst_left = 0;
    if (!held.claims.empty()) release(kind, [] {});
  }

  void claim(size_t kind, BlockCount blocks, Instant first_asked, bool is_retry = false) {
    const bench::Kind& shape = run_.workload.kinds[kind];
    ++run_.figures.operations;
    ++run_.unanswered;
    kinds_[kind].blocks += blocks;
    const auto answered = [=, this, &shape, asked = now()](Result<Handle> won) {
      HeldKind& held = kinds_[kind];
      KindFigures& figures = run_.figures.kinds[kind];
      --run_.unanswered;
      held.retrying &= !is_retry;
      if (won.ok()) {
        figures.grants.push_back(now() - first_asked);
        run_.held += blocks;
        Handle& handle = won.value();
        return random_.chance(shape.pinned) ? held.pinned.push_back(handle) : held.claims.push_back(handle);
      }
      held.blocks -= blocks;
      held.filled = true;
      if (won.error().failure() == Failure::kUnavailable) return void(++figures.timeouts);
      count_refusal(kind, blocks, asked);
      if (run_.start) after_refusal(kind, blocks, first_asked);
    };
    const ClaimRequest request{blocks, shape.contiguous,
                               run_.start && shape.when_refused == bench::WhenRefused::kWait};
    run_.start&& shape.replaces() ? void(insert(kind, request, answered))
                                  : void(core_.claim(request, 10s, answered));
  }

  void count_refusal(size_t kind, BlockCount blocks, Instant asked) {
    KindFigures& figures = run_.figures.kinds[kind];
    figures.refusals.push_back(now() - asked);
    run_.contested = true;
    figures.refused_with_room +=
        run_.held + blocks + run_.workload.blocks / 100 < run_.workload.blocks ? 1 : 0;
  }

  // It passes over late claims while there may be others.
  BlockCount evict(size_t kind, worker::Victims& victims) {
    std::deque<Handle>& claims = kinds_[kind].claims;
    const auto timely =
        std::ranges::find_if(claims, [](const Handle& claim) { return !claim->tenancy->session.late(); });
    for (ptrdiff_t late = timely == claims.end() ? 0 : timely - claims.begin(); late > 0; --late) {
      claims.push_back(std::move(claims.front()));
      claims.pop_front();
    }
    run_.contested = true;
    Handle victim = claims.empty() ? Handle() : next_victim(kind);
    const BlockCount blocks = victims.count(victim.get());
    if (victim) core_.stock().drop({.holding = victim.detach(), .evicted = true});
    return blocks;
  }

  Handle take(size_t kind, BlockCount blocks) {
    const worker::Stock::Taken taken = core_.stock().take(blocks, now(), true);
    worker::Victims victims(worker::Victims::kLateForStock);
    for (BlockCount given = 0; taken.holding != nullptr && given < taken.lack && victims.may_go_on();) {
      given += evict(kind, victims);
    }
    core_.attend();
    return Handle::adopt(taken.holding);
  }

  // As the library does for `evict`.
  Job insert(size_t kind, ClaimRequest request, worker::Done<Handle> done) {
    if (Handle taken = request.contiguous ? Handle() : take(kind, request.blocks))
      co_return done(std::move(taken));
    const Instant deadline = now() + 10s;
    const auto insert = std::make_shared<worker::Insert>(std::span(&request, 1));
    for (;;) {
      while (insert->lack(core_, deadline - now()) > 0) {
        evict(kind, insert->victims());
        core_.attend();
      }
      const Instant asked = now();
      Future<worker::Insert::Answers> step(run_.network);
      insert->step(
          core_, std::max<Duration>(deadline - now(), 0s),
          [set = step.setter()](Result<worker::Insert::Answers> all) { set(std::move(all.value())); });
      worker::Insert::Answers answers = co_await step;
      if (insert->done()) co_return done(std::move(answers[0].second));
      if (insert->refusal()) count_refusal(kind, request.blocks, asked);
    }
  }

  Job after_refusal(size_t kind, BlockCount blocks, Instant first_asked) {
    const bench::WhenRefused next = run_.workload.kinds[kind].when_refused;
    const bool retries = next == bench::WhenRefused::kRetry && !std::exchange(kinds_[kind].retrying, true);
    co_await sleep(run_.network, next == bench::WhenRefused::kEvict ? 0s : 10us);
    if (retries) claim(kind, blocks, now(), true);
    if (kinds_[kind].claims.empty()) co_return;
    if (next != bench::WhenRefused::kEvict) co_return;
    Future<bool> released(run_.network);
    release(kind, [done = released.setter()] { done(true); });
    co_await released;
    claim(kind, blocks, first_asked);
  }

  Job give_back(ReleaseRequest request) {
    co_await sleep(run_.network, 0s);
    BlockCount given = 0;
    for (size_t kind = 0; kind < kinds_.size(); ++kind) {
      std::deque<Handle>& claims = kinds_[kind].claims;
      if (!run_.workload.kinds[kind].answers_requests) continue;
      const auto named = std::ranges::stable_partition(
          claims, [&](const Handle& claim) { return std::ranges::count(request.claims, claim->id) == 0; });
      for (size_t left = request.claims.empty() ? claims.size() : named.size();
           left > 0 && (!request.claims.empty() || given < request.amount); --left) {
        const Handle gone =
            next_victim(kind, request.claims.empty() ? std::nullopt : std::optional(bench::Victim::kNewest));
        given += gone->entries.size();
        run_.figures.given += gone->entries.size();
        core_.release(gone, 100s, [](const Result<bool>&) {});
      }
    }
  }

  Handle next_victim(size_t kind, std::optional<bench::Victim> which = {}) {
    std::deque<Handle>& claims = kinds_[kind].claims;
    const bench::Victim victim = which.value_or(run_.workload.kinds[kind].release);
    if (victim == bench::Victim::kRandom) std::swap(claims[random_.below(claims.size())], claims.back());
    Handle gone = std::move(victim == bench::Victim::kOldest ? claims.front() : claims.back());
    victim == bench::Victim::kOldest ? claims.pop_front() : claims.pop_back();
    ++run_.figures.operations;
    kinds_[kind].blocks -= gone->entries.size();
    run_.held -= gone->entries.size();
    return gone;
  }

  void release(size_t kind, std::function<void()> then) {
    core_.release(next_victim(kind), 100s, [then = std::move(then)](const Result<bool>&) { then(); });
  }

  Run& run_;
  bench::Arrivals arrivals_;
  bench::Targets targets_;
  bench::Random random_;
  std::vector<HeldKind> kinds_;
  Runtime::Timer next_call_;
  Jobs jobs_;
  worker::WorkerCore core_;  // last, since it answers calls as it ends
};

void join(Run& run, std::deque<Player>& players, bool reserves) {
  const BlockCount each = run.workload.blocks / run.workload.devices;
  while (run.network.rigs.size() < run.workload.devices) run.network.add(each);
  for (uint32_t index = 0; index < run.workload.workers(); ++index) {
    Grant grant;
    grant.head = run.workload.head_of(index);
    grant.slot = run.workload.slot_of(index);
    grant.hosts = run.workload.hosts;
    for (size_t device = 0; device < run.workload.devices; ++device) {
      device::Rig& rig = run.network.rigs[device];
      if (grant.slot == Slot{}) run.agents.push_back(rig.attach(raw(grant.head)));
      const device::Client& agent = run.agents[size_t{raw(grant.head)} * run.workload.devices + device];
      const Credential credential{rig.join(agent, raw(grant.slot)).identity()};
      grant.devices.push_back({run.network.sites[device].endpoint, device * each, each, credential});
      rig.drain();
    }
    players.emplace_back(run, index, grant, reserves);
  }
}

// The beats take no part of the network.
Task<> beat(Run& run) {
  for (uint64_t count = 1;; ++count) {
    for (size_t index = 0; index < run.agents.size(); ++index) {
      device::Rig& rig = run.network.rigs[index % run.workload.devices];
      const Address record = rig.layout.heads.at(index / run.workload.devices);
      run.agents[index]
          .at(device::kStart + run.network.now().time_since_epoch())
          .store(record + offsetof(HeadRecord, beat), count);
      rig.drain();
    }
    co_await sleep(run.network, 1s);
  }
}

struct NoDisk : manager::ManagerEnvironment {
  Task<bool> save(const control::Policy& /*policy*/) override { co_return true; }
};

worker::Traffic traffic_of(const std::deque<Player>& players) {
  worker::Traffic sum;
  for (const Player& player : players) {
    const worker::Traffic one = player.traffic();
    sum = {sum.requests + one.requests,
           {sum.cases.sent + one.cases.sent, sum.cases.missed + one.cases.missed}};
  }
  return sum;
}

PhaseFigures play_phase(Run& run, const bench::Phase& phase, std::deque<Player>& players) {
  for (uint32_t index = 0; index < players.size(); ++index) {
    if (raw(run.workload.head_of(index)) + phase.absent_hosts >= run.workload.hosts)
      players[index].drop_all();
  }
  const worker::Traffic before = traffic_of(players);
  run.figures = {phase.name, std::vector<KindFigures>(run.workload.kinds.size())};
  run.network.packets = 0;
  constexpr int kSamples = 100;
  for (int sample = 0, counted = 0; sample < kSamples; ++sample) {
    run.network.pass(bench::from_seconds(phase.seconds) / kSamples);
    const double held = static_cast<double>(run.held) / static_cast<double>(run.workload.blocks);
    run.figures.least_held = std::min(run.figures.least_held, held);
    run.contested &= held > 0.9;
    if (run.contested) run.figures.held_contested += (held - run.figures.held_contested) / ++counted;
  }
  const worker::Traffic after = traffic_of(players);

  PhaseFigures figures = run.figures;
  figures.held = static_cast<double>(run.held) / static_cast<double>(run.workload.blocks);
  figures.missed = static_cast<double>(after.cases.missed - before.cases.missed) /
                   static_cast<double>(std::max<uint64_t>(after.cases.sent - before.cases.sent, 1));
  for (device::Rig& rig : run.network.rigs) {
    figures.last_host_held += static_cast<double>(rig.record(run.workload.hosts - 1).owned) *
                              run.workload.hosts / static_cast<double>(run.workload.blocks);
  }
  figures.requests = after.requests - before.requests;
  figures.packets = run.network.packets;
  figures.unanswered = run.unanswered;
  for (KindFigures& kind : figures.kinds) {
    std::ranges::sort(kind.grants);
    std::ranges::sort(kind.refusals);
  }
  return figures;
}

}  // namespace

bench::Workload divided(bench::Workload workload, unsigned divisor) {
  workload.blocks /= divisor;
  workload.hosts /= divisor;
  for (bench::Phase& phase : workload.phases) {
    phase.rate /= divisor;
    phase.absent_hosts = (phase.absent_hosts + divisor - 1) / divisor;
  }
  return workload;
}

std::vector<PhaseFigures> play(bench::Workload workload, const Conditions& conditions,
                               const std::function<void(const PhaseFigures&)>& ended) {
  std::erase_if(workload.phases, [](const bench::Phase& phase) { return phase.rate == bench::kClosedLoop; });
  Run run{workload};
  std::deque<Player> players;
  join(run, players, conditions.reserves);
  run.network.on_ring = [&](Head head, size_t device) {
    // Only runs bring requests. The other rings are to wake agents, since those here beat so seldom.
    if (std::ranges::none_of(workload.kinds, &bench::Kind::contiguous)) return;
    for (uint32_t index = 0; index < players.size(); ++index) {
      if (workload.head_of(index) == head) players[index].ring(device);
    }
  };
  const Task<> beating = beat(run).in_background();
  NoDisk disk;
  std::optional<manager::Manager> manager;
  if (conditions.manager) {
    manager.emplace(run.network, manager::ManagerOptions{.devices = run.network.sites}, disk,
                    control::Policy());
  }
  run.network.round_trip = Conditions().round_trip;
  while (std::ranges::count_if(players, &Player::fill) > 0) run.network.pass(1us * players.size());
  run.network.pass(200ms);

  run.network.round_trip = conditions.round_trip;
  if (conditions.packets_per_second > 0) {
    run.network.packet_times.assign(workload.devices, Duration(1s) / conditions.packets_per_second);
    run.network.packet_times.back() *= conditions.slowdown;
  }
  if (conditions.shared_packets_per_second > 0) {
    run.network.shared_packet_time = Duration(1s) / conditions.shared_packets_per_second;
  }
  run.network.stalls = conditions.stalls;
  run.network.devices_share_a_core = conditions.devices_share_a_core;
  run.start = run.network.now();
  for (Player& player : players) player.call_when_due();
  std::vector<PhaseFigures> figures;
  figures.reserve(workload.phases.size());
  for (const bench::Phase& phase : workload.phases) {
    run.network.ailment = phase.name == "ailing" ? conditions.ailment : Ailment();
    figures.push_back(play_phase(run, phase, players));
    ended(figures.back());
  }
  return figures;
}

}  // namespace tenure::placement
