#include "scenario.h"

#include <algorithm>

#include "core/protocol/home_devices.h"
#include "core/protocol/rest.h"
#include "faults.h"
#include "full_pool.h"
#include "outages.h"
#include "refusals.h"

namespace tenure::sim {
namespace {

constexpr Duration kWorkerReclaim = 1s;  // promise 7
constexpr Duration kSilence = 4s;        // the timeout, and a poll or two
constexpr Duration kMostSilence = 31s;   // of one host in all, and a few polls
constexpr Duration kShutdown = 7s;       // from SIGTERM to the fence, if the workers die too
constexpr unsigned kRack = 8;            // the fewest heads whose common silence is blamed on the network

enum class Plot : uint8_t { kStorm, kRollingRestart, kBlackout, kFlapping, kStalls, kPeace, kFullPool };

Plot draw_plot(Chance& chance) {
  if (chance.one_in(48)) return chance.one_in(4) ? Plot::kStalls : Plot::kBlackout;
  if (chance.one_in(64)) return Plot::kFlapping;
  if (chance.one_in(16)) return Plot::kPeace;
  return chance.one_in(12) ? Plot::kRollingRestart : Plot::kStorm;
}

class Scenario : Stage {
 public:
  Scenario(Scheduler& on, Plot plot, bool many_devices)
      : Stage(on, plot == Plot::kBlackout || plot == Plot::kStalls ? kRack : on.chance.between(1, 4),
              many_devices),
        plot_(plot),
        faults_(world, cast),
        refusals_(world, cast) {}

  void run() {
    if (plot_ == Plot::kFullPool && (world.heads < 2 || world.blocks < kSmallestSharedPool)) return;
    for (const auto act : {&Scenario::storm, &Scenario::settle, &Scenario::claim_what_fits, &Scenario::trade,
                           &Scenario::lose_a_worker, &Scenario::lose_a_host, &Scenario::claim_within_quota,
                           &Scenario::share_a_full_pool, &Scenario::roll_back_a_device}) {
      if (!scheduler.failed()) (this->*act)();
    }
  }

  void run_scene(Scene scene) {
    if (world.heads < 2 || world.blocks < kSmallestSharedPool) return;
    storm();
    settle();
    if (!scheduler.failed()) sim::share_a_full_pool(*this, scene);
  }

  void run_outages() {
    if (world.blocks < kSmallestSharedPool) return;
    storm();
    settle();
    if (!scheduler.failed()) ride_out_outages(*this);
  }

 private:
  void storm() {
    world.calm_at = plot_ == Plot::kBlackout ? 12s : chance.one_in(16) ? 40s : 2s + chance.up_to(10s);
    if (plot_ == Plot::kFullPool) world.calm_at = 500ms;
    if (plot_ == Plot::kFlapping) flap();
    if (plot_ == Plot::kStalls) stall();
    if (plot_ == Plot::kPeace) keep_the_peace();
    if (plot_ == Plot::kStorm) faults_.storm();
    if (plot_ == Plot::kRollingRestart) faults_.rolling_restart();
    if (plot_ == Plot::kBlackout) faults_.blackout();
    if (world.trading) cast.admin.deal_in_extents(plot_ == Plot::kStorm);
    scheduler.run_until(world.calm_at);
  }

  // Promise 4 must hold while the faults go on.
  void flap() {
    world.calm_at = 13s;
    scheduler.run_until(2s);
    std::vector<std::tuple<const Server*, Block, uint64_t>> held;
    for (const Server& server : world.servers) {
      for (Block block{}; raw(block) < server.site.blocks; block = block + 1) {
        if (!server.witness.word(block).is_free())
          held.emplace_back(&server, block, server.witness.last_change(block));
      }
    }
    faults_.flap(chance.spread(100ms, 600ms));
    scheduler.run_until(world.now() + kSettling);
    for (const auto& [server, block, change] : held) {
      if (server->witness.last_change(block) != change) continue;
      return scheduler.fail("promise 4: block {} of d{} was never swept", raw(block), raw(server->index));
    }
  }

  // With no fault every refusal can be judged, and with no manager only the devices can explain one.
  void keep_the_peace() {
    world.calm_at = 4s + chance.up_to(8s);
    if (chance.one_in(2)) return;
    scheduler.after(1s, [this] {
      for (ManagerHost& manager : cast.managers) manager.kill(world.calm_at);
    });
  }

  void stall() {
    world.calm_at = 2s + kMostSilence + 1s;
    scheduler.run_until(2s);
    faults_.stall_most();
    await_fence(Head{}, kMostSilence);
  }

  void await_fence(Head head, Duration limit) {
    const auto fenced = [&] {
      return std::ranges::none_of(
          world.in_pool(), [&](const Server* server) { return server->witness.live(head).has_value(); });
    };
    scheduler.run_until(world.now() + limit, fenced);
    if (!fenced()) scheduler.fail("promise 5: dead head {} was not fenced", raw(head));
  }

  void settle() {
    scheduler.trace("CALM");
    world.disturb(world.now());
    // Of two agents with one head, either may hold each device. The operator ends that by stopping one.
    if (cast.hosts.size() > world.heads) {
      Host& twin = cast.hosts.back();
      const bool twin_stays = twin.key_generation != 0 || !chance.one_in(2);
      (twin_stays ? cast.hosts[raw(twin.head)] : twin).power_off(std::nullopt);
      // A real clone that nobody has noticed would hold the original's claims, but this one knows of none.
      if (twin_stays && world.alibis.is_cloned(twin.head)) cast.admin.fence(twin.head);
      scheduler.run_until(world.now() + 1s);  // what it had sent may still arrive
      if (in_grace(twin.head)) scheduler.run_until(world.now() + kGrace);
      world.disturb(world.now() + kSilence);
    }
    const Time quiet_since = world.trading ? clear_offers() : world.now();
    const bool offers_were_left = on_offer();
    scheduler.run_until(quiet_since + kSettling);
    for (const User* user : users()) {
      if (user->calls_open() > 0) scheduler.fail("a call of {} was never answered", user->process.name);
    }
    // A give that was still under way has gone through. Only its blocks get more time.
    if (world.trading && on_offer() && !offers_were_left) {
      for (const Server* server : world.in_pool()) {
        if (server->witness.first_leak(true)) census(5);
      }
      scheduler.run_until(clear_offers() + kSettling);
    }
    census(5);
    for (User* user : users()) user->read_every_claim();
    await_calls();
  }

  // What nobody accepts goes back only after a minute, which would take most of each run.
  // Returns when its last round ended, so that its wait for a put-back gives a leak no more time.
  Time clear_offers() {
    const bool accepting = !chance.one_in(16);
    const Time end = world.now() + offers::kDefaultLifetime;
    Time ended{};
    do {
      scheduler.run_until(world.now() + 1s);
      ended = world.now();
      if (!accepting || !on_offer()) continue;
      for (User* user : users()) user->accept_all();
      await_calls();
      ended = world.now();
      // An accept that timed out in its last step owns the blocks until it has put them back.
      if (leaks()) scheduler.run_until(world.now() + 1s, [this] { return on_offer(); });
    } while (!scheduler.failed() && world.now() < end && on_offer());
    return ended;
  }

  // The first claim may be of all that there is. Then every other worker must show that it has a way in.
  void claim_what_fits() {
    const std::vector<User*> able = able_users();
    if (able.empty()) return;
    const bool contiguous = chance.one_in(2);
    if (const BlockCount most = room(contiguous); most > 0) {
      User& user = *chance.pick(able);
      user.claim_surely(chance.one_in(2) ? most : chance.spread(1, most), contiguous);
      scheduler.count("claims that had to fit");
      await_calls();
    }
    for (User* user : able) {
      if (room(false) * 8 < world.blocks) break;
      user->claim_surely(1, false);
      await_calls();
    }
  }

  // In a quiet pool a hand-over arrives, even after an accept that timed out, and adds that race make one
  // offer for each id.
  void trade() {
    const std::vector<User*> able = able_users();
    if (!world.trading || able.empty() || !all_grant()) return;
    User& receiver = *chance.pick(able);
    if (const std::optional<std::string> tag = chance.pick(able)->give_surely(receiver.head)) {
      if (chance.one_in(2)) {
        await_calls();
        receiver.accept_hastily(*tag);
        await_calls();
      }
      if (!world.parcels.at(*tag).acceptor) receiver.accept_surely(*tag);
      await_calls();
    }
    if (room(false) < std::max<BlockCount>(3, world.blocks / 8)) return;
    const std::string repeated = world.post({receiver.head, 1});
    const std::string single = world.post({receiver.head, 1});
    for (const std::string& tag : {repeated, single, repeated}) cast.admin.add_one(receiver.head, tag);
    scheduler.run_until(world.now() + 1s);
    receiver.accept_surely(repeated);
    receiver.accept_surely(single);
    await_calls();
    census(5);
  }

  void lose_a_worker() {
    Host& host = chance.pick(cast.hosts);
    if (host.users().empty()) return;
    scheduler.trace("a worker of host {} dies", raw(host.head));
    host.kill_worker(chance.pick(host.users()).first);
    await_reclaim(kWorkerReclaim);
    census(7);
  }

  // Either the managers find it silent, or it is fenced by hand and only other agents are left to sweep.
  void lose_a_host() {
    Host& host = chance.pick(cast.hosts);
    if (plot_ != Plot::kStorm || !host.on()) return;
    const bool others =
        std::ranges::any_of(able_users(), [&](const User* user) { return user->head != host.head; });
    const bool orderly = chance.one_in(3);
    world.disturb(world.now());
    orderly ? host.shut_down() : host.power_off(std::nullopt);
    if (!orderly && others && chance.one_in(2)) {
      for (ManagerHost& manager : cast.managers) manager.kill(std::nullopt);
      cast.admin.fence(host.head);
    }
    await_fence(host.head, orderly ? kShutdown : kSilence);
    await_reclaim(kSettling);
    census(4);
    // A host that is banned counts as fenced at once, and must not lose its workers in the next act.
    scheduler.run_until(world.now() + kGrace, [&] { return !host.on(); });
  }

  // The largest claim that fits the quota and some device must be granted.
  void claim_within_quota() {
    if (std::ranges::none_of(cast.managers, &ManagerHost::running)) return;
    for (User* user : users()) {
      const std::optional<BlockCount> quota = cast.admin.sure_quota(user->head);
      if (!quota) continue;
      scheduler.run_until(world.now() + kSettling);
      const BlockCount most = std::min(room(false), *quota - std::min(*quota, world.blocks_of(user->head)));
      if (most == 0) continue;
      user->claim_surely(most, false);
      scheduler.count("claims that had to fit a quota");
      return await_calls();
    }
  }

  void share_a_full_pool() { sim::share_a_full_pool(*this); }

  // While an agent beats, a device finds out that it is an older copy before it lets any worker in.
  void roll_back_a_device() {
    const std::vector<User*> able = able_users();
    const std::vector<Server*> servers = world.in_pool();
    Server& server = *chance.pick(servers);
    if (able.empty() || !chance.one_in(4)) return;
    server.take_copy();
    scheduler.run_until(world.now() + 600ms);  // two beats
    if (servers.size() > kHomeDevices) scheduler.run_until(world.now() + rest_among(world.heads));
    world.roll_back(server, world.disturb(world.now() + chance.spread(1ms, 1s)), true);
    for (User* user : able) user->read_every_claim();
    scheduler.run_until(world.now() + 3s, [&] { return !server.is_older_copy(); });
  }

  // Whether an agent that was stopped has asked for time.
  bool in_grace(Head head) {
    return std::ranges::any_of(world.in_pool(), [head](Server* server) {
      return server->running() &&
             server->load(server->layout.heads, raw(head) + 1).back().grace_until != DeviceTime();
    });
  }

  const Plot plot_;
  Faults faults_;
  Refusals refusals_;
};

}  // namespace

void run_scenario(Scheduler& scheduler, bool only_full_pool, bool only_outages, bool many_devices) {
  if (only_outages) return Scenario(scheduler, Plot::kFullPool, many_devices).run_outages();
  Scenario(scheduler, only_full_pool ? Plot::kFullPool : draw_plot(scheduler.chance), many_devices).run();
}

void run_scene(Scheduler& scheduler, Scene scene, bool many_devices) {
  Scenario(scheduler, Plot::kFullPool, many_devices).run_scene(scene);
}

}  // namespace tenure::sim
