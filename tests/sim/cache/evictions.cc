// Writers, readers and claims in a full pool, under stalls. Every eviction is judged as it happens.
#include "faults.h"
#include "scenario.h"
#include "witness.h"

namespace tenure::sim {
namespace {

constexpr unsigned kPrivate = 0;
constexpr unsigned kFloored = 1;  // it never has more than its floor
constexpr unsigned kPlain = 2;
constexpr uint32_t kLargest = 640 << 10;
constexpr uint32_t kBatch = 3;

// By then a keeper that runs knows that a device is silent, and later that it answers again.
constexpr Duration kSilenceIsKnown = 1600ms;
// A writer reports on a tick, and for a second. A member that is calm looks once a second.
constexpr Duration kDemandLasts = 2500ms;

class Evictions {
 public:
  explicit Evictions(Scheduler& scheduler) : scheduler_(scheduler), chance_(scheduler.chance) {
    cluster_.site.tells_evictions = true;
    for (Host& host : cluster_.hosts)
      host.keeper.on_mail = [this, &host](ByteView mail) { judge(host, read_as<Eviction>(mail)); };
  }

  void play() {
    ledger_.note(kOutage, {});  // failures and misses are for the other scenarios
    scheduler_.run_until(scheduler_.now() + kRecovery);
    await([this] {
      return std::ranges::all_of(cluster_.hosts, [](Host& host) { return host.users[0].can_call(); });
    });
    if (chance_.one_in(3)) set_quota();
    if (chance_.one_in(2)) set_floor();
    for (Host& host : cluster_.hosts) write({&host}, kPlain, pool_ / cluster_.hosts.size(), 1ms);
    for (uint64_t acts = chance_.between(4, 7); acts > 0 && !scheduler_.failed(); --acts) {
      read_some();
      scheduler_.run_until(scheduler_.now() + chance_.spread(100ms, 6s));
      for (uint64_t stalls = chance_.below(3); stalls > 0; --stalls)
        scheduler_.after(chance_.spread(1ms, 1s), [this] { stall(); });
      chance_.one_in(3) ? claim() : flood();
    }
    scheduler_.run_until(scheduler_.now() + 2 * kDemandLasts);
  }

 private:
  using Hosts = std::vector<Host*>;
  struct Demand {
    const Host* host = nullptr;  // none for a claim
    uint64_t bytes = 0;
    Time ended = Time::max();
  };
  struct Stall {
    const Service* service = nullptr;
    Time began;
    Time ended;
  };

  void await(const std::function<bool()>& done) {
    scheduler_.run_until(scheduler_.now() + 1min, done);
    if (!done()) scheduler_.fail("stuck: a call or a command has not ended");
  }

  void command(const Arguments& arguments) {
    cluster_.run(arguments, [this](int code, const std::string& output) {
      if (code != 0) scheduler_.fail("refused: {}", output);
    });
    await([this] { return !cluster_.runs_commands(); });
  }

  void begin(Host& host, const Call& call, const std::function<void(const Call&)>& then = {}) {
    if (scheduler_.failed()) return;
    ++calls_;
    host.users[0].call(call, [=, this](const Call& answered) {
      --calls_;
      if (then) then(answered);
    });
  }
  void await_calls() {
    await([this] { return calls_ == 0; });
  }

  void set_quota() {
    limited_ = &cluster_.hosts.back();
    quota_ = chance_.between(6, pool_ / kBlockBytes / 3) * kBlockBytes;
    command({"quota", std::to_string(raw(limited_->head)), std::to_string(quota_)});
  }

  // Its values are then the coldest of all.
  void set_floor() {
    const uint64_t floor = chance_.between(4, 8) * kBlockBytes;
    command({"namespace", "set", "n1", "--floor", std::to_string(floor)});
    write(some_hosts(), kFloored, floor / 2, 1ms);
  }

  Hosts some_hosts() {
    Hosts hosts{&chance_.pick(cluster_.hosts)};
    if (Host& other = chance_.pick(cluster_.hosts); &other != hosts[0] && chance_.one_in(2))
      hosts.push_back(&other);
    return hosts;
  }

  // Every key is new, so only evictions remove values.
  uint64_t begin_sets(Host& host, unsigned space) {
    Call call{.verb = Verb::kSet, .space = space, .count = kBatch};
    Demand& demand = demands_.emplace_back(&host);
    for (Item& item : call.items()) {
      item = {next_[space]++, size_in(space, chance_.spread(128 << 10, kLargest - kSpaces))};
      demand.bytes += item.size;
    }
    used_ += demand.bytes;
    begin(host, call, [this, &demand](const Call& answered) {
      demand.ended = scheduler_.now();
      for (const Item& item : answered.items()) used_ -= item.answer == Answer::kTrue ? 0 : item.size;
    });
    return demand.bytes;
  }

  void write(const Hosts& hosts, unsigned space, uint64_t bytes, Duration pause) {
    for (uint64_t written = 0; written < bytes && !scheduler_.failed();) {
      for (Host* host : hosts) written += begin_sets(*host, space);
      await_calls();
      scheduler_.run_until(scheduler_.now() + pause);
    }
  }

  void flood() {
    write(some_hosts(), chance_.one_in(4) ? kPrivate : kPlain, chance_.spread(kBlockBytes, pool_ / 3),
          chance_.spread(20ms, 400ms));
  }

  // So that the cold values lie in every block.
  void read_some() {
    is_reading_ = true;
    for (int calls = 0; calls < 8; ++calls) {
      Call call{.verb = Verb::kGet, .space = kPlain, .count = kBatch};
      for (Item& item : call.items()) item.key = chance_.below(next_[kPlain]);
      begin(chance_.pick(cluster_.hosts), call);
      await_calls();
    }
    is_reading_ = false;
  }

  void claim() {
    Call call{.verb = Verb::kClaim};
    const uint32_t blocks = call.room[0].size = chance_.between(1, 3);
    Demand& demand = demands_.emplace_back(nullptr, blocks * kBlockBytes);
    begin(cluster_.hosts[0], call, [this, &demand](const Call& answered) {
      demand.ended = scheduler_.now();
      used_ += answered.items()[0].answer == Answer::kTrue ? demand.bytes : 0;
    });
    await_calls();
  }

  void stall() {
    Host& host = chance_.pick(cluster_.hosts);
    Service* const device = &chance_.pick(cluster_.devices);
    const std::array<Service*, 6> services{
        &host.keeper, &host.keeper, &host.users[0], &chance_.pick(cluster_.managers), device, device};
    Service* const service = chance_.pick(services);
    // Only a longer one shows that a silent device's values stay.
    const Duration length =
        service == device && chance_.one_in(2) ? chance_.spread(2s, 4s) : chance_.spread(20ms, 1s);
    scheduler_.trace("{} stalls for {:.3f} s", service->name(), in_seconds(length));
    scheduler_.count("stalls of a process");
    service->program()->pause_until(scheduler_.now() + length);
    stalls_.emplace_back(service, scheduler_.now(), scheduler_.now() + length);
  }

  // Lateness may put an eviction off by as long as the stalls since then.
  bool is_recent(Time then, Duration within) const {
    for (const Stall& stall : stalls_) within += stall.ended > then ? stall.ended - stall.began : 0s;
    return then >= scheduler_.now() - within;
  }

  unsigned devices_where(const std::function<bool(const Stall&)>& holds) const {
    unsigned devices = 0;
    for (const Stall& stall : stalls_) {
      for (unsigned index = 0; index < cluster_.devices.size(); ++index)
        devices |= stall.service == &cluster_.devices[index] && holds(stall) ? 1U << index : 0;
    }
    return devices;
  }
  unsigned maybe_silent() const {
    return devices_where([this](const Stall& stall) { return is_recent(stall.ended, kSilenceIsKnown); });
  }
  unsigned surely_silent(const Host& host) const {
    return devices_where([&](const Stall& stall) {
      Duration unaware = kSilenceIsKnown;
      for (const Stall& own : stalls_)
        unaware += own.service == &host.keeper && own.ended > stall.began ? 2 * (own.ended - own.began) : 0s;
      return stall.began + unaware < scheduler_.now() && scheduler_.now() < stall.ended;
    });
  }

  void judge(const Host& host, const Eviction& eviction) {
    const std::string what =
        fmt::format("host {} evicts {} bytes of n{}, {:.3f} s old, on devices {:04b}, as {}", raw(host.head),
                    eviction.size, eviction.space, in_seconds(eviction.age), eviction.devices,
                    kCacheEvents.at(raw(eviction.cause)));
    scheduler_.trace("{}", what);
    scheduler_.count(eviction.cause == CacheEvent::kFull ? "evictions for sets" : "evictions for debts");
    used_ -= eviction.size;
    judge_victim(host, eviction, what);
    judge_cause(host, eviction, what);
  }

  void judge_victim(const Host& host, const Eviction& eviction, const std::string& what) {
    if ((eviction.devices & surely_silent(host)) != 0) scheduler_.fail("silent: {}", what);
    const auto oldest_in = [&, silent = maybe_silent()](unsigned space) {
      Duration oldest = Eviction::kNone;
      for (unsigned devices = 0; devices < 1U << kMostDevices; ++devices)
        oldest = (devices & silent) == 0 ? std::max(oldest, eviction.oldest[space][devices]) : oldest;
      return oldest;
    };
    // Other members are owed only shared values.
    const bool spares_private = eviction.cause == CacheEvent::kAskedBack && eviction.space == kPlain;
    const Duration unfloored =
        std::max(oldest_in(kPlain), spares_private ? Eviction::kNone : oldest_in(kPrivate));
    if (eviction.space == kFloored && unfloored != Eviction::kNone)
      scheduler_.fail("floor: {}, and has values with no floor", what);
    // A get may have used the victim since it was chosen.
    const Duration oldest = eviction.space == kFloored ? oldest_in(kFloored) : unfloored;
    if (oldest > eviction.age && !is_reading_)
      scheduler_.fail("order: {}, and has one of {:.3f} s", what, in_seconds(oldest));
  }

  void judge_cause(const Host& host, const Eviction& eviction, const std::string& what) {
    uint64_t wanted = 0;
    bool is_setting = false;
    for (const Demand& demand : demands_) {
      wanted += is_recent(demand.ended, kDemandLasts) ? demand.bytes : 0;
      is_setting |= demand.host == &host && is_recent(demand.ended, 0s);
    }
    if (eviction.cause == CacheEvent::kFull ? !is_setting
                                            : eviction.cause != CacheEvent::kAskedBack || wanted == 0)
      scheduler_.fail("causeless: {}, though nothing waits for that room", what);
    // Each host has gaps between its values, and claims whole blocks.
    const auto slack_of = [](uint64_t room, uint64_t hosts) { return room / 8 + hosts * kBlockBytes; };
    if (&host == limited_ && eviction.bytes + wanted + slack_of(quota_, 1) >= quota_) return;
    const auto is_long = [this](const Stall& stall) {
      return stall.ended - stall.began > 1s && is_recent(stall.ended, kSilenceIsKnown);
    };
    if (devices_where(is_long) != 0) return;  // the room may be there
    const uint64_t unused = pool_ - std::min(used_, pool_);
    if (unused > wanted + slack_of(pool_, cluster_.hosts.size())) {
      scheduler_.fail("needless: {}, though {} of {} MiB are unused, and {} were lately wanted", what,
                      unused >> 20, pool_ >> 20, wanted >> 20);
    }
  }

  Scheduler& scheduler_;
  Chance& chance_;
  Ledger ledger_{scheduler_, false};
  Cluster cluster_{
      scheduler_,
      ledger_,
      {static_cast<unsigned>(chance_.between(2, 4)), static_cast<unsigned>(chance_.between(3, kMostDevices)),
       kWitnessedDeviceBlocks, kLargest}};
  const uint64_t pool_ = cluster_.devices.size() * kWitnessedDeviceBlocks * kBlockBytes;
  uint64_t used_ = 0;  // by values, sets and claims
  const Host* limited_ = nullptr;
  uint64_t quota_ = 0;
  std::deque<Demand> demands_;
  std::vector<Stall> stalls_;
  std::array<uint32_t, kSpaces> next_{};  // keys
  unsigned calls_ = 0;
  bool is_reading_ = false;
};

}  // namespace

void run_evictions_scenario(Scheduler& scheduler) { Evictions(scheduler).play(); }

}  // namespace tenure::sim
