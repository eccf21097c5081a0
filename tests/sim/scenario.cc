#include "scenario.h"

#include <algorithm>

#include "describe.h"
#include "faults.h"
#include "refusals.h"

namespace tenure::sim {
namespace {

constexpr Duration kSettling = 10s;      // promises 4, 5 and 9
constexpr Duration kWorkerReclaim = 1s;  // promise 7
constexpr Duration kSilence = 4s;        // the timeout, and a poll or two
constexpr Duration kMostSilence = 31s;   // of one host in all, and a few polls
constexpr Duration kShutdown = 7s;       // from SIGTERM to the fence, if the workers die too
constexpr Duration kJoining = 3s;        // promise 12
constexpr unsigned kRack = 8;            // the fewest heads whose common silence is blamed on the network

enum class Plot : uint8_t { kStorm, kRollingRestart, kBlackout, kFlapping, kStalls };

Plot draw_plot(Chance& chance) {
  if (chance.one_in(48)) return chance.one_in(4) ? Plot::kStalls : Plot::kBlackout;
  if (chance.one_in(64)) return Plot::kFlapping;
  return chance.one_in(12) ? Plot::kRollingRestart : Plot::kStorm;
}

class Scenario {
 public:
  explicit Scenario(Scheduler& scheduler)
      : scheduler_(scheduler),
        chance_(scheduler.chance),
        plot_(draw_plot(chance_)),
        world_(scheduler, plot_ == Plot::kBlackout || plot_ == Plot::kStalls ? kRack : chance_.between(1, 4)),
        cast_(world_, chance_.between(1, 2)),
        faults_(world_, cast_),
        refusals_(world_, cast_) {}

  void run() {
    for (const auto act : {&Scenario::storm, &Scenario::settle, &Scenario::claim_what_fits, &Scenario::trade,
                           &Scenario::lose_a_worker, &Scenario::lose_a_host, &Scenario::claim_within_quota,
                           &Scenario::share_a_full_pool}) {
      if (!scheduler_.failed()) (this->*act)();
    }
  }

 private:
  void storm() {
    world_.calm_at = plot_ == Plot::kBlackout ? 12s : chance_.one_in(16) ? 40s : 2s + chance_.up_to(10s);
    if (plot_ == Plot::kFlapping) flap();
    if (plot_ == Plot::kStalls) stall();
    if (plot_ == Plot::kStorm) faults_.storm();
    if (plot_ == Plot::kRollingRestart) faults_.rolling_restart();
    if (plot_ == Plot::kBlackout) faults_.blackout();
    if (world_.trading) cast_.admin.deal_in_extents(plot_ == Plot::kStorm);
    scheduler_.run_until(world_.calm_at);
  }

  // Promise 4 must hold while the faults go on.
  void flap() {
    world_.calm_at = 13s;
    scheduler_.run_until(2s);
    std::vector<std::tuple<const Server*, Block, uint64_t>> held;
    for (const Server& server : world_.servers) {
      for (Block block{}; raw(block) < server.site.blocks; block = block + 1) {
        if (!server.witness.word(block).is_free())
          held.emplace_back(&server, block, server.witness.last_change(block));
      }
    }
    faults_.flap(chance_.spread(100ms, 600ms));
    scheduler_.run_until(world_.now() + kSettling);
    for (const auto& [server, block, change] : held) {
      if (server->witness.last_change(block) != change) continue;
      return scheduler_.fail("promise 4: block {} of d{} was never swept", raw(block), raw(server->index));
    }
  }

  void stall() {
    world_.calm_at = 2s + kMostSilence + 1s;
    scheduler_.run_until(2s);
    faults_.stall_most();
    await_fence(Head{}, kMostSilence);
  }

  void await_fence(Head head, Duration limit) {
    const auto fenced = [&] {
      return std::ranges::none_of(
          world_.in_pool(), [&](const Server* server) { return server->witness.live(head).has_value(); });
    };
    scheduler_.run_until(world_.now() + limit, fenced);
    if (!fenced()) scheduler_.fail("promise 5: dead head {} was not fenced", raw(head));
  }

  void settle() {
    scheduler_.trace("CALM");
    world_.disturb(world_.now());
    // Of two agents with one head, either may hold each device. The operator ends that by stopping one.
    if (cast_.hosts.size() > world_.heads) {
      Host& twin = cast_.hosts.back();
      (twin.key_generation == 0 && chance_.one_in(2) ? twin : cast_.hosts[raw(twin.head)])
          .power_off(std::nullopt);
      scheduler_.run_until(world_.now() + 1s);  // what it had sent may still arrive
      if (in_grace(twin.head)) scheduler_.run_until(world_.now() + agent::kGrace);
      world_.disturb(world_.now() + kSilence);
    }
    if (world_.trading) clear_offers();
    scheduler_.run_until(world_.now() + kSettling);
    for (const User* user : users()) {
      if (user->calls_open() > 0) scheduler_.fail("a call of {} was never answered", user->process.name);
    }
    census(5);
    for (User* user : users()) user->read_every_claim();
    await_calls();
  }

  // What nobody accepts goes back only after a minute, which would take most of each run.
  void clear_offers() {
    const bool accepting = !chance_.one_in(16);
    const Time end = world_.now() + offers::kDefaultLifetime;
    do {
      scheduler_.run_until(world_.now() + 1s);
      if (!accepting || !on_offer()) continue;
      for (User* user : users()) user->accept_all();
      await_calls();
    } while (!scheduler_.failed() && world_.now() < end && on_offer());
  }

  // The first claim may be of all that there is. Then every other worker must show that it has a way in.
  void claim_what_fits() {
    const std::vector<User*> able = able_users();
    if (able.empty()) return;
    const bool contiguous = chance_.one_in(2);
    if (const BlockCount most = room(contiguous); most > 0) {
      User& user = *chance_.pick(able);
      user.claim_surely(chance_.one_in(2) ? most : chance_.spread(1, most), contiguous);
      scheduler_.count("claims that had to fit");
      await_calls();
    }
    for (User* user : able) {
      if (room(false) * 8 < world_.blocks) break;
      user->claim_surely(1, false);
      await_calls();
    }
  }

  // In a quiet pool a hand-over arrives, even after an accept that timed out, and adds that race make one
  // offer for each id.
  void trade() {
    const std::vector<User*> able = able_users();
    if (!world_.trading || able.empty() || !all_grant()) return;
    User& receiver = *chance_.pick(able);
    if (const std::optional<std::string> tag = chance_.pick(able)->give_surely(receiver.head)) {
      if (chance_.one_in(2)) {
        await_calls();
        receiver.accept_hastily(*tag);
        await_calls();
      }
      if (!world_.parcels.at(*tag).acceptor) receiver.accept_surely(*tag);
      await_calls();
    }
    if (room(false) < std::max<BlockCount>(3, world_.blocks / 8)) return;
    const std::string repeated = world_.post({receiver.head, 1});
    const std::string single = world_.post({receiver.head, 1});
    for (const std::string& tag : {repeated, single, repeated}) cast_.admin.add_one(receiver.head, tag);
    scheduler_.run_until(world_.now() + 1s);
    receiver.accept_surely(repeated);
    receiver.accept_surely(single);
    await_calls();
    census(5);
  }

  void lose_a_worker() {
    Host& host = chance_.pick(cast_.hosts);
    if (host.users().empty()) return;
    scheduler_.trace("a worker of host {} dies", raw(host.head));
    host.kill_worker(chance_.pick(host.users()).first);
    await_reclaim(kWorkerReclaim);
    census(7);
  }

  // Either the managers find it silent, or it is fenced by hand and only other agents are left to sweep.
  void lose_a_host() {
    Host& host = chance_.pick(cast_.hosts);
    if (plot_ != Plot::kStorm || !host.on()) return;
    const bool others =
        std::ranges::any_of(able_users(), [&](const User* user) { return user->head != host.head; });
    const bool orderly = chance_.one_in(3);
    world_.disturb(world_.now());
    orderly ? host.shut_down() : host.power_off(std::nullopt);
    if (!orderly && others && chance_.one_in(2)) {
      for (ManagerHost& manager : cast_.managers) manager.kill(std::nullopt);
      cast_.admin.fence(host.head);
    }
    await_fence(host.head, orderly ? kShutdown : kSilence);
    await_reclaim(kSettling);
    census(4);
  }

  // The largest claim that fits the quota and some device must be granted.
  void claim_within_quota() {
    if (std::ranges::none_of(cast_.managers, &ManagerHost::running) || !all_grant()) return;
    for (User* user : users()) {
      const std::optional<BlockCount> quota = cast_.admin.sure_quota(user->head);
      if (!quota) continue;
      scheduler_.run_until(world_.now() + kSettling);
      const BlockCount most = std::min(room(false), *quota - std::min(*quota, world_.blocks_of(user->head)));
      if (most == 0) continue;
      user->claim_surely(most, false);
      scheduler_.count("claims that had to fit a quota");
      return await_calls();
    }
  }

  // One host takes the whole pool, and then another wants as much. The first evicts when it is refused, or
  // answers requests. The two end up level, unless one is a cache and the other is not.
  void share_a_full_pool() {
    const std::vector<User*> able = able_users();
    const bool managed = std::ranges::any_of(cast_.managers, &ManagerHost::running);
    if (able.empty() || !managed || !all_grant() || world_.blocks < 100 || !chance_.one_in(3)) return;
    User& first = *chance_.pick(able);
    User& late = *chance_.pick(able);
    if (first.head == late.head) return;
    for (User* user : users()) user->release_all();
    await_calls();
    if (on_offer()) return;

    const BlockCount size = chance_.between((world_.blocks + 399) / 400, world_.blocks / 100);
    const Time joins = world_.now() + 1s;
    const bool evicts = !first.is_cache && chance_.one_in(2);
    // One that evicts gives up blocks that it could keep, so it needs the other to give some back.
    (evicts ? late : first).give_way();
    first.hoard({size, evicts ? User::Greed::kEvicts : User::Greed::kRetries, joins + kJoining});
    scheduler_.run_until(joins);
    late.hoard({size, User::Greed::kRetries, joins + kJoining});
    while (!scheduler_.failed() && world_.now() < joins + kJoining) {
      scheduler_.run_until(world_.now() + 250ms);
      scheduler_.trace(
          "the first has {} (cache: {}, evicts: {}), and the late one {} (cache: {}), in claims of {}",
          world_.blocks_of(first.head), first.is_cache, evicts, world_.blocks_of(late.head), late.is_cache,
          size);
    }
    await_calls();
    scheduler_.count("hosts that joined a full pool");

    const auto expect = [&](const User& user, double part) {
      if (static_cast<double>(world_.blocks_of(user.head)) >= 0.9 * part * static_cast<double>(world_.blocks))
        return;
      scheduler_.fail("promise 12: head {} has only {} of {} blocks", raw(user.head),
                      world_.blocks_of(user.head), world_.blocks);
    };
    if (first.is_cache == late.is_cache) {
      expect(late, 0.5);
      expect(first, 0.5);
    } else {
      expect(first.is_cache ? late : first, first.is_cache ? 1 : 0.5);
    }
    census(5);
  }

  void census(unsigned promise) {
    for (Server* server : world_.in_pool()) {
      if (const std::optional<Block> block = server->witness.first_leak()) {
        scheduler_.fail("promise {}: block {} of d{} is {}, and no live worker holds it", promise,
                        raw(*block), raw(server->index), describe(server->witness.word(*block)));
      }
      if (!scheduler_.failed()) server->audit();
    }
  }

  void await_reclaim(Duration limit) {
    const auto leaks = [](const Server* server) { return server->witness.first_leak().has_value(); };
    const Time end = world_.now() + limit;
    while (!scheduler_.failed() && world_.now() < end && std::ranges::any_of(world_.in_pool(), leaks)) {
      scheduler_.run_until(world_.now() + 100ms);
    }
  }

  void await_calls() {
    const std::vector<User*> all = users();
    scheduler_.run_until(world_.now() + kSettling, [&] {
      return std::ranges::all_of(all, [](User* user) { return user->calls_open() == 0; });
    });
  }

  // Whether an agent that was stopped has asked for time.
  bool in_grace(Head head) {
    return std::ranges::any_of(world_.in_pool(), [head](Server* server) {
      return server->load(server->layout.heads, raw(head) + 1).back().grace_until != DeviceTime();
    });
  }

  bool on_offer() {
    return std::ranges::any_of(world_.in_pool(),
                               [](const Server* server) { return server->witness.any_offered(); });
  }

  // A drained device also refuses hand-overs.
  bool all_grant() {
    return std::ranges::all_of(world_.in_pool(),
                               [this](const Server* server) { return cast_.admin.grants(*server); });
  }

  // The largest claim that one device could grant.
  BlockCount room(bool contiguous) const {
    BlockCount most = 0;
    for (const Server& server : world_.servers) {
      if (cast_.admin.grants(server)) most = std::max(most, server.witness.room(contiguous));
    }
    return most;
  }

  std::vector<User*> users() const {
    std::vector<User*> all;
    for (const Host& host : cast_.hosts) {
      for (const auto& [use, user] : host.users()) all.push_back(user.get());
    }
    return all;
  }

  std::vector<User*> able_users() const {
    std::vector<User*> able = users();
    std::erase_if(able, [this](const User* user) { return !cast_.admin.unrestricted(user->head); });
    return able;
  }

  Scheduler& scheduler_;
  Chance& chance_;
  const Plot plot_;
  World world_;
  Cast cast_;
  Faults faults_;
  Refusals refusals_;
};

}  // namespace

void run_scenario(Scheduler& scheduler) { Scenario(scheduler).run(); }

}  // namespace tenure::sim
