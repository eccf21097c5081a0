#include "scenario.h"

#include "faults.h"

namespace tenure::sim {
namespace {

constexpr Duration kLongestWait = 3min;  // for anything to end

constexpr std::array kDrains{"drain-device", "drain-host", "leave"};

// How a run's users behave.
struct Habits {
  Habits(Chance& chance, bool has_room)
      : keys(has_room ? chance.spread(4, 48) : 64),
        largest_value(has_room ? chance.spread(64, 256 << 10) : 1 << 20),
        smallest_value(has_room ? kSmallestValue : 128 << 10),
        clear_odds(chance.spread(has_room ? 8 : 256, 1024)) {}

  uint32_t keys;  // of each namespace
  uint32_t largest_value;
  uint32_t smallest_value;
  uint64_t clear_odds;
};

Shape draw_shape(Chance& chance, bool has_room, uint32_t largest_value) {
  const auto hosts = static_cast<unsigned>(chance.between(2, 4));
  const auto devices = static_cast<unsigned>(chance.between(1, 2));
  return {hosts, devices, has_room ? 256 : chance.between(2, 5) * hosts / devices, largest_value};
}

class Run {
 public:
  Run(Scheduler& scheduler, std::vector<std::string> kinds)
      : scheduler_(scheduler), chance_(scheduler.chance), kinds_(std::move(kinds)) {
    faults_.on_new_index = [this](Host& host) {
      evictions_[host.head] = 0;
      ledger_.lose_count_of_evictions();
    };
    // A few kinds that come often meet each other more than all of them would.
    if (kinds_.empty()) {
      kinds_.resize(chance_.between(1, 3));
      for (std::string& kind : kinds_) kind = chance_.pick(Faults::kinds()).first;
      if (chance_.one_in(2)) kinds_.emplace_back(chance_.pick(kDrains));
    }
  }

  void play(bool has_rules) {
    scheduler_.trace("{} keys of up to {} bytes, {}", habits_.keys, habits_.largest_value,
                     has_room_ ? "with room for all" : "in a small pool");
    ledger_.note(kOutage, {}).ended = kRecovery;
    await_calm();
    if (has_rules) set_rules();
    for (uint64_t rounds = chance_.between(1, 2); rounds > 0 && !scheduler_.failed(); --rounds) {
      fill();
      storm();
      await_calm();
      call_until(scheduler_.now() + 20ms, 30);
      take_census();
      for (Host& host : cluster_.hosts) call_and_wait(host, {.verb = Verb::kPry});
    }
    audit();
  }

 private:
  void await(std::string_view what, const std::function<bool()>& done) {
    scheduler_.run_until(scheduler_.now() + kLongestWait, done);
    if (!done()) scheduler_.fail("stuck: {}", what);
  }

  bool all_users(const std::function<bool(const User&)>& holds) const {
    return std::ranges::all_of(cluster_.hosts,
                               [&](const Host& host) { return std::ranges::all_of(host.users, holds); });
  }
  void await_calls() {
    await("a call has not returned", [this] { return all_users(std::not_fn(&User::is_calling)); });
  }
  void await_calm() {
    await("a drain or a stop has not ended", [this] { return ledger_.calm_at() < scheduler_.now(); });
    await("a user cannot open its caches", [this] { return all_users(&User::can_call); });
  }

  // Where every value fits, so it does within the limit.
  void set_rules() {
    const auto age = std::chrono::floor<std::chrono::duration<int64_t, std::deci>>(chance_.spread(200ms, 8s));
    ledger_.set_greatest_age(2, age);
    for (const Arguments& command :
         {Arguments{"namespace", "set", "n1", "--limit", has_room_ ? "128MiB" : "4MiB", "--floor", "2MiB"},
          Arguments{"namespace", "set", "n2", "--max-age", fmt::format("{}ms", age / 1ms)}}) {
      cluster_.run(command, [this](int code, const std::string& output) {
        if (code != 0) scheduler_.fail("refused: {}", output);
      });
    }
    await("`namespace set` has not ended", [this] { return !cluster_.runs_commands(); });
  }

  uint32_t any_size() { return chance_.spread(habits_.smallest_value, habits_.largest_value); }

  // Where a burst of calls goes. Low keys are busier, while high ones are left alone for long.
  struct Aim {
    Host* host;
    unsigned space;
    uint32_t key;
  };
  Aim any_aim() {
    return {&chance_.pick(cluster_.hosts), static_cast<unsigned>(chance_.below(kSpaces)),
            static_cast<uint32_t>(chance_.spread(1, habits_.keys) - 1)};
  }

  void call_near(Aim aim, bool only_reads) {
    if (chance_.one_in(4)) aim = any_aim();
    if (is_shared(aim.space) && chance_.one_in(2)) aim.host = &chance_.pick(cluster_.hosts);
    Call call{.space = aim.space};
    constexpr std::array kVerbs{Verb::kGet, Verb::kGet, Verb::kGet, Verb::kGet,   Verb::kExists,
                                Verb::kSet, Verb::kSet, Verb::kSet, Verb::kDelete};
    call.verb = chance_.one_in(habits_.clear_odds) ? Verb::kClear : chance_.pick(kVerbs);
    if (only_reads && call.verb != Verb::kExists) call.verb = Verb::kGet;
    if (call.verb != Verb::kClear && chance_.one_in(3)) call.count = chance_.between(2, 4);
    for (Item& item : call.items()) item = {aim.key++ % habits_.keys, any_size()};
    if (User& user = chance_.pick(aim.host->users); user.can_call()) user.call(call);
  }

  // They come in bursts, so that calls on one key overlap. Each begins at the time that `start` draws.
  void plan_calls(uint64_t calls, const std::function<Time()>& start, Time end, bool only_reads) {
    while (calls > 0) {
      const Aim aim = any_aim();
      uint64_t burst = std::min(calls, chance_.spread(2, 24));
      calls -= burst;
      for (Time when = start(); burst > 0 && when < end; --burst, when += chance_.spread(4us, 1ms))
        scheduler_.at(when, [=, this] { call_near(aim, only_reads); });
    }
  }

  void call_until(Time end, uint64_t calls, bool only_reads = false) {
    const Time now = scheduler_.now();
    plan_calls(
        calls, [&] { return now + chance_.up_to(end - now); }, end, only_reads);
    scheduler_.run_until(end);
    await_calls();
  }

  void call_and_wait(Host& host, const Call& call, std::function<void(const Call&)> then = {}) {
    if (scheduler_.failed()) return;
    scheduler_.run_until(scheduler_.now() + 1us);  // so that it overlaps no earlier one
    chance_.pick(host.users).call(call, std::move(then));
    await_calls();
  }

  void call_on_keys(Host& host, Verb verb, unsigned space, uint32_t first) {
    Call call{.verb = verb, .space = space};
    call.count = std::min<uint32_t>(call.room.size(), habits_.keys - first);
    for (Item& item : call.items()) item = {first++, any_size()};
    call_and_wait(host, call);
  }

  void fill() {
    for (uint64_t batches = 4 * cluster_.hosts.size(); batches > 0; --batches) {
      const auto space = static_cast<unsigned>(chance_.below(kSpaces));
      const auto first = static_cast<uint32_t>(chance_.below(habits_.keys));
      call_on_keys(chance_.pick(cluster_.hosts), Verb::kSet, space, first);
    }
  }

  // In a small pool the counts of evictions would cover other losses, so they are often settled first, and
  // nothing is set meanwhile.
  void storm() {
    const bool only_reads = !has_room_ && chance_.one_in(2);
    if (only_reads) take_census();
    const Duration length = chance_.spread(100ms, 3s);
    const Duration strikes_within = chance_.one_in(2) ? length / 2 : chance_.spread(1ms, length / 2);
    const Time end = scheduler_.now() + length;
    for (uint64_t left = chance_.between(1, 4); left > 0; --left) {
      const Time when = scheduler_.now() + length / 8 + chance_.up_to(strikes_within);
      scheduler_.at(when, [this] { faults_.strike(chance_.pick(kinds_)); });
      // Most of what a fault sets off is over in milliseconds.
      plan_calls(
          150, [&] { return when - 1ms + chance_.spread(500us, 500ms); }, end, only_reads);
    }
    call_until(end, chance_.between(100, 300), only_reads);
    faults_.call_off();
  }

  // Returns whether any were new.
  bool count_evictions() {
    const std::map<Head, uint64_t> earlier = evictions_;
    for (Host& host : cluster_.hosts) {
      call_and_wait(host, {.verb = Verb::kStats}, [&](const Call& answered) {
        const uint64_t before = std::exchange(evictions_[host.head], answered.evictions);
        answered.evictions < before ? ledger_.lose_count_of_evictions()
                                    : ledger_.count_evicted(answered.evictions - before);
      });
    }
    return evictions_ != earlier;
  }

  void get_every_key() {
    for (unsigned space = 0; space < kSpaces; ++space) {
      for (uint32_t first = 0; first < habits_.keys; first += Call().room.size()) {
        const Host& asker = chance_.pick(cluster_.hosts);
        for (Host& host : cluster_.hosts) {
          if (!is_shared(space) || &host == &asker) call_on_keys(host, Verb::kGet, space, first);
        }
      }
    }
  }

  // A cache may be asked for blocks meanwhile.
  void take_census() {
    count_evictions();
    Time began{};
    do {
      began = scheduler_.now();
      get_every_key();
    } while (count_evictions());
    ledger_.balance(began);
  }

  void audit() {
    if (scheduler_.failed()) return;
    cluster_.run({"check"}, [this](int code, const std::string& output) {
      if (code != 0) scheduler_.fail("leaked: {}", output);
    });
    await("`check` has not ended", [this] { return !cluster_.runs_commands(); });
  }

  Scheduler& scheduler_;
  Chance& chance_;
  std::vector<std::string> kinds_;
  const bool has_room_ = !chance_.one_in(3);
  const Habits habits_{chance_, has_room_};
  Ledger ledger_{scheduler_, has_room_};
  Cluster cluster_{scheduler_, ledger_, draw_shape(chance_, has_room_, habits_.largest_value)};
  Faults faults_{cluster_, ledger_};
  std::map<Head, uint64_t> evictions_;  // as last counted
};

}  // namespace

void run_cache_scenario(Scheduler& scheduler, const std::vector<std::string>& kinds, bool has_rules) {
  Run(scheduler, kinds).play(has_rules);
}

}  // namespace tenure::sim
