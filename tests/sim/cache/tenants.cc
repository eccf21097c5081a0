// Two tenants, to see which values go: n1 has a limit or a floor, and n2 floods the pool. Faults strike only
// if they are named, and between the phases: the rules must hold as well afterwards.
#include "faults.h"
#include "scenario.h"

namespace tenure::sim {
namespace {

constexpr unsigned kTenant = 1;
constexpr unsigned kFlood = 2;
constexpr BlockCount kPool = 48;
constexpr uint32_t kSize = 256 << 10;
constexpr uint32_t kInBlock = kBlockBytes / kSize;
constexpr uint32_t kBatch = 4;

class Tenants {
 public:
  Tenants(Scheduler& scheduler, std::vector<std::string> kinds)
      : scheduler_(scheduler), chance_(scheduler.chance), kinds_(std::move(kinds)) {
    faults_.on_new_index = [](Host& /*host*/) {};
  }

  void play() {
    ledger_.note(kOutage, {}).ended = kRecovery;
    scheduler_.run_until(scheduler_.now() + kRecovery);
    await_calm();
    chance_.one_in(2) ? play_limit() : play_floor();
  }

 private:
  using Hosts = std::vector<Host*>;

  void await(const std::function<bool()>& done) {
    scheduler_.run_until(scheduler_.now() + 1min, done);
    if (!done()) scheduler_.fail("stuck: a call or a command has not ended");
  }

  void await_calm() {
    await([this] {
      return ledger_.calm_at() <= scheduler_.now() &&
             std::ranges::all_of(cluster_.hosts, [](Host& host) { return host.users[0].can_call(); });
    });
  }

  // Returns whether it has, and so may have cost values.
  bool strike() {
    if (kinds_.empty() || scheduler_.failed()) return false;
    faults_.strike(chance_.pick(kinds_));
    scheduler_.run_until(scheduler_.now() + 1s);
    faults_.call_off();
    await_calm();
    return true;
  }

  void set_rule(const std::string& option, BlockCount blocks) {
    scheduler_.trace("{} is {} blocks", option, blocks);
    cluster_.run({"namespace", "set", "n1", option, std::to_string(blocks * kBlockBytes)},
                 [this](int code, const std::string& output) {
                   if (code != 0) scheduler_.fail("refused: {}", output);
                 });
    await([this] { return !cluster_.runs_commands(); });
  }

  Hosts some_hosts() {
    Hosts hosts{&chance_.pick(cluster_.hosts)};
    for (Host& host : cluster_.hosts) {
      if (&host != hosts[0] && chance_.one_in(2)) hosts.push_back(&host);
    }
    return hosts;
  }

  void begin(Host& host, Call call, const std::function<void(const Call&)>& then) {
    if (scheduler_.failed()) return;
    ++calls_;
    host.users[0].call(call, [=, this](const Call& answered) {
      --calls_;
      then(answered);
    });
  }
  void await_calls() {
    await([this] { return calls_ == 0; });
  }

  static Call on_keys(Verb verb, unsigned space, uint32_t first, uint32_t count) {
    Call call{.verb = verb, .space = space, .count = count};
    for (Item& item : call.items()) item = {first++, kSize};
    return call;
  }

  void begin_sets(Host& host, unsigned space, uint32_t first, uint32_t count) {
    begin(host, on_keys(Verb::kSet, space, first, count), [this](const Call& answered) {
      failed_sets_ += std::ranges::count(answered.items(), Answer::kFalse, &Item::answer);
    });
  }

  // All of them at once, with keys that are new.
  void write(const Hosts& hosts, unsigned space) {
    for (Host* host : hosts)
      begin_sets(*host, space, std::exchange(next_[space], next_[space] + kBatch), kBatch);
    await_calls();
    scheduler_.run_until(scheduler_.now() + pause_ * std::ssize(hosts));
  }

  uint32_t present(uint32_t first, uint32_t end) {
    uint32_t found = 0;
    for (; first < end; first += kBatch) {
      begin(chance_.pick(cluster_.hosts),
            on_keys(Verb::kExists, kTenant, first, std::min(kBatch, end - first)), [&](const Call& answered) {
              found += std::ranges::count(answered.items(), Answer::kTrue, &Item::answer);
            });
      await_calls();
    }
    return found;
  }

  uint64_t values() {
    uint64_t sum = 0;
    for (Host& host : cluster_.hosts)
      begin(host, {.verb = Verb::kStats}, [&](const Call& answered) { sum += answered.values; });
    await_calls();
    return sum;
  }

  void play_limit() {
    const auto slack = static_cast<uint32_t>(cluster_.hosts.size() * kInBlock);
    uint32_t limit = chance_.between(12, 32) * kInBlock;
    set_rule("--limit", limit / kInBlock);
    const bool is_unmanaged = kinds_.empty() && chance_.one_in(3);
    for (Service& manager : cluster_.managers) {
      if (is_unmanaged) manager.kill();
    }
    pause_ = chance_.spread(10us, 20ms);
    uint32_t& written = next_[kTenant];
    for (int phase = 0; phase < 3; ++phase) {
      const uint32_t lost = phase > 0 && strike() ? written : 0;
      const Hosts writers = some_hosts();
      for (const uint32_t end = written + limit * 5 / 4; written < end && !scheduler_.failed();) {
        write(writers, kTenant);
        const uint64_t held = values();
        if (held > limit + slack || held < std::min(written - lost, limit - slack) || failed_sets_ > 0) {
          scheduler_.fail("limit: it has {} of {} values, of which {} may stay; {} sets failed", held,
                          written, limit, failed_sets_);
        }
      }
      const uint32_t newest = (limit - slack) * 3 / 5;
      if (const uint32_t found = present(written - newest, written); found < newest)
        scheduler_.fail("limit: it has {} of its newest {} values, with room for {}", found, newest, limit);
    }
    if (is_unmanaged) return;
    set_rule("--limit", (limit /= 2) / kInBlock);
    scheduler_.run_until(scheduler_.now() + 1s);
    if (const uint64_t held = values(); held > limit || held + slack + kInBlock < limit)
      scheduler_.fail("limit: it has {} values, a second after its limit fell to {}", held, limit);
  }

  void play_floor() {
    const BlockCount floor = chance_.between(kPool / 6, kPool * 2 / 3);
    set_rule("--floor", floor);
    const Hosts flooders = some_hosts();
    const Hosts users = some_hosts();
    scheduler_.trace("{} hosts flood, and the tenant has {}", flooders.size(), users.size());
    pause_ = 25ms;
    const auto flood = [&](uint32_t count) {
      for (const uint32_t end = next_[kFlood] + count; next_[kFlood] < end && !scheduler_.failed();)
        write(flooders, kFlood);
    };
    flood(kPool * kInBlock * 5 / 4);
    if (const uint64_t held = values(); held < kPool * kInBlock * 9 / 10)
      scheduler_.fail("floor: the flood has only {} values while the floor is unused", held);
    const auto keys = static_cast<uint32_t>(floor * kInBlock);
    for (int pass = 0; pass < 4; ++pass) {
      if (pass == 1) strike();
      for (uint32_t key = 0; key < keys && !scheduler_.failed(); ++key) {
        if (present(key, key + 1) == 0) begin_sets(*chance_.pick(users), kTenant, key, 1);
        await_calls();
        if (key % kBatch == 0) write({chance_.pick(flooders)}, kFlood);
      }
    }
    const uint32_t before = present(0, keys);
    flood(kPool * kInBlock * 3);
    if (const uint32_t found = present(0, keys); found < keys * 95 / 100)
      scheduler_.fail("floor: it has {} of {} values after a flood, and had {}", found, keys, before);
  }

  Scheduler& scheduler_;
  Chance& chance_;
  const std::vector<std::string> kinds_;
  Ledger ledger_{scheduler_, false};
  const unsigned devices_ = kinds_.empty() ? chance_.between(1, 2) : chance_.between(2, 4);
  Cluster cluster_{
      scheduler_, ledger_, {static_cast<unsigned>(chance_.between(2, 4)), devices_, kPool / devices_, kSize}};
  Faults faults_{cluster_, ledger_};
  std::array<uint32_t, kSpaces> next_{};  // keys
  Duration pause_{};
  unsigned calls_ = 0;
  uint64_t failed_sets_ = 0;
};

}  // namespace

void run_tenants_scenario(Scheduler& scheduler, const std::vector<std::string>& kinds) {
  Tenants(scheduler, kinds).play();
}

}  // namespace tenure::sim
