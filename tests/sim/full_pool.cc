#include "full_pool.h"

#include <algorithm>

#include "events.h"

namespace tenure::sim {
namespace {

using Greed = User::Greed;

constexpr Duration kJoining = 3s;
constexpr Duration kRecovering = 3s;  // from an event, until all have dialled again and no device is late
constexpr Duration kLongestWait = 2s;
constexpr Duration kLongestWaitForRun = 3s;
constexpr Duration kSteady = 10s;  // promise 12 applies after this
constexpr Duration kWindow = 2s;
constexpr double kOftenEnough = 20;  // evictions a second, for a worker's blocks to be counted on
constexpr double kDuePart = 0.9;

// One host in the window of promise 12.
struct Party {
  double weight = 1;
  double quota = kMaxPoolBlocks;
  double largest_claim = 0;
  unsigned workers = 0;
  bool lets_go = false;  // of its own accord
  double held = 0;       // as the window began
  double growth = 0;
  double firm = 0;
  double least = kMaxPoolBlocks;
  double most = 0;

  double share_at(double level) const {
    return std::max(firm, std::min({held + 2 * std::max(growth, 0.0), level * weight, quota}));
  }
};

// The highest level at which the shares fit.
double level_of(const std::map<Head, Party>& parties, double capacity) {
  double low = 0;
  for (double high = capacity; high - low > 0.01;) {
    const double level = (low + high) / 2;
    double sum = 0;
    for (const auto& [head, party] : parties) sum += party.share_at(level);
    (sum <= capacity ? low : high) = level;
  }
  return low;
}

class FullPool {
 public:
  explicit FullPool(Stage& stage)
      : stage_(stage), scheduler_(stage.scheduler), chance_(stage.chance), world_(stage.world) {}

  void play(std::optional<Scene> only) {
    const std::vector<User*> able = stage_.able_users();
    const bool managed = std::ranges::any_of(stage_.cast.managers, &ManagerHost::running);
    if (able.empty() || !managed || !stage_.all_grant() || world_.blocks < kSmallestSharedPool ||
        (!only && chance_.one_in(4)))
      return;
    User& first = *chance_.pick(able);
    User& late = *chance_.pick(able);
    if (first.head == late.head) return;
    for (User* user : stage_.users()) user->release_all();
    stage_.await_calls();
    if (stage_.on_offer()) return;

    const Scene scene = only ? *only : std::min(static_cast<Scene>(chance_.below(4)), Scene::kJoin);
    if (scene == Scene::kSteady) share_steadily();
    if (scene == Scene::kWait) wait_for_room(first, late);
    if (scene == Scene::kWait) wait_for_a_run(first, late);
    if (scene == Scene::kJoin) join(first, late);
    if (scene == Scene::kRecover) recover(first, late);
    for (User* user : stage_.users()) user->close_reserve();
    stage_.await_calls();
    claim_after_the_rivals(*chance_.pick(able));
    stage_.census(5);
  }

 private:
  BlockCount some_size() { return chance_.between((world_.blocks + 399) / 400, world_.blocks / 100); }

  // It gives back in one of the ways that the pool can count on.
  void fill(User& user, BlockCount size, Time end) {
    const Greed greed =
        std::array{Greed::kRetries, Greed::kEvicts, Greed::kReplaces, Greed::kTakes}[chance_.below(4)];
    if (greed == Greed::kRetries) user.give_way();
    scheduler_.trace("{} fills the pool, with greed {} (cache: {})", user.process.name, raw(greed),
                     user.is_cache);
    user.hoard({size, greed, end});
  }

  void run_until(Time end) {
    while (!scheduler_.failed() && world_.now() < end) {
      scheduler_.run_until(std::min(end, world_.now() + 250ms));
      for (Head head{}; scheduler_.verbose() && raw(head) < world_.heads; head = head + 1) {
        scheduler_.trace("head {} has {} of {} blocks", raw(head), world_.blocks_of(head), world_.blocks);
      }
    }
  }

  void expect(std::string_view who, BlockCount held, double due) {
    if (static_cast<double>(held) >= due) return;
    scheduler_.fail("promise 12: {} has only {} of {} blocks, and is due {:.0f}", who, held, world_.blocks,
                    due);
  }

  // What is left of each device once it holds all the claims that it can. kDuePart allows for three claims.
  BlockCount crumbs_of(BlockCount size) const {
    BlockCount crumbs = 0;
    for (const Server* server : world_.in_pool()) crumbs += server->witness.capacity % size;
    return beyond(crumbs, 3 * size);
  }

  // No reading outlives its cause. A worker that has inserted all through an event doubles when its rival
  // leaves, and halves when that returns.
  void recover(User& first, User& late) {
    const BlockCount size = some_size();
    const Time begins = world_.now() + 2s;
    const Time ends = begins + chance_.between(1, 10) * 1s;
    const Time leaves = ends + kRecovering;
    const Time returns = leaves + kJoining;
    first.hoard({size, chance_.one_in(2) ? Greed::kReplaces : Greed::kTakes, returns + kJoining});
    late.hoard({size, Greed::kReplaces, leaves});
    run_until(begins);
    const Runtime::Callback end_event = begin_an_event(stage_, first, ends);
    run_until(ends);
    end_event();
    run_until(leaves + 100ms);
    const auto all = static_cast<double>(world_.blocks - crumbs_of(size));
    expect("after an event, the pair", world_.blocks_of(first.head) + world_.blocks_of(late.head),
           kDuePart * all);
    late.release_all();
    run_until(returns);
    expect("after an event, the host that is left", world_.blocks_of(first.head), kDuePart * all);
    late.hoard({size, Greed::kReplaces, returns + kJoining});
    run_until(returns + kJoining);
    expect("after an event, the host that returns", world_.blocks_of(late.head), kDuePart * all / 2);
    expect("after an event, the host that stayed", world_.blocks_of(first.head), kDuePart * all / 2);
  }

  // One host takes the whole pool, and then another wants as much. They end up level, caches or not. On its
  // own host, a cache yields to a worker that is none.
  void join(User& first, User& late) {
    const std::vector<User*> all = stage_.users();
    const auto sibling = std::ranges::find_if(
        all, [&](User* user) { return first.is_cache && user->head == first.head && !user->is_cache; });
    const BlockCount size = some_size();
    const Time joins = world_.now() + 1s;
    const Time end = joins + (sibling == all.end() ? 1 : 2) * kJoining;
    fill(first, size, end);
    run_until(joins);
    late.hoard({size, std::array{Greed::kRetries, Greed::kWaits, Greed::kReplaces}[chance_.below(3)], end});
    run_until(joins + kJoining);
    scheduler_.count("hosts that joined a full pool");
    const BlockCount crumbs = crumbs_of(size);
    const double half = static_cast<double>(world_.blocks - crumbs) / 2;
    expect("the late host", world_.blocks_of(late.head), kDuePart * half);
    expect("the first host", world_.blocks_of(first.head), kDuePart * half);
    if (sibling == all.end()) return;

    const auto cached = static_cast<double>(beyond(first.blocks_held(), crumbs));
    (*sibling)->hoard({size, Greed::kRetries, end});
    run_until(end);
    scheduler_.count("workers that took over from their host's cache");
    expect("the cache's sibling", (*sibling)->blocks_held(), kDuePart * cached);
    expect("the late host", world_.blocks_of(late.head), kDuePart * half);
  }

  // A large claim that fits its share and some device is granted, however the blocks lie.
  void wait_for_room(User& first, User& late) {
    BlockCount largest = 0;
    for (const Server* server : world_.in_pool()) largest = std::max(largest, server->witness.capacity);
    const BlockCount most = std::min(largest, world_.blocks / 2) * 3 / 4;
    fill(first, some_size(), world_.now() + 1s + kLongestWait);
    run_until(world_.now() + 1s);
    scheduler_.count("claims that waited in a full pool");
    late.await_room_surely(chance_.between(1, most), kLongestWait);
    run_until(world_.now() + kLongestWait);
  }

  // So is a run, however the holder gives blocks back.
  void wait_for_a_run(User& first, User& late) {
    stage_.await_calls();
    late.release_all();
    BlockCount largest = 0;
    for (const Server* server : world_.in_pool()) largest = std::max(largest, server->witness.capacity);
    fill(first, world_.blocks / 100, world_.now() + 1s + kLongestWaitForRun);
    run_until(world_.now() + 1s);
    scheduler_.count("runs that waited in a full pool");
    late.await_room_surely(chance_.between(2, std::min(largest, world_.blocks / 2) / 2), kLongestWaitForRun,
                           true);
    run_until(world_.now() + kLongestWaitForRun);
  }

  // Every worker keeps to a habit of its own.
  void share_steadily() {
    std::map<Head, Party> parties;
    std::vector<User*> users;
    const Time begin = world_.now() + kSteady;
    for (User* user : stage_.users()) {
      const std::optional<BlockCount> quota = stage_.cast.admin.sure_quota(user->head);
      if ((!quota && !stage_.cast.admin.unrestricted(user->head)) || chance_.one_in(4)) continue;
      const User::Habit habit{
          .blocks = some_size(),
          .greed = static_cast<Greed>(chance_.below(raw(Greed::kTakes) + 1)),
          .end = begin + kWindow,
          .pace = chance_.spread(10ms, 40ms),
          .enough = chance_.one_in(4) ? chance_.spread(1, world_.blocks) : kMaxPoolBlocks};
      if (!chance_.one_in(3)) user->give_way();
      scheduler_.trace("{} claims {} at a time up to {}, with greed {} (answers: {}, cache: {})",
                       user->process.name, habit.blocks, habit.enough, raw(habit.greed),
                       user->answers_requests(), user->is_cache);
      user->process.post(chance_.one_in(2) ? 0s : chance_.up_to(1s), [=] { user->hoard(habit); });
      users.push_back(user);
      Party& party = parties[user->head];
      party.quota = static_cast<double>(quota.value_or(kMaxPoolBlocks));
      party.largest_claim = std::max(party.largest_claim, static_cast<double>(habit.blocks));
      party.lets_go |= habit.greed == Greed::kEvicts;
      ++party.workers;
    }
    weigh(parties);
    run_until(begin);
    watch(parties, users);
    judge(parties);
    judge_reserves(users);
  }

  void weigh(std::map<Head, Party>& parties) {
    if (chance_.one_in(2)) return;
    cluster::Config config;
    for (auto& [head, party] : parties) {
      const auto weight = static_cast<unsigned>(chance_.spread(1, 8));
      config.hosts.push_back({.head = head, .weight = weight});
      party.weight = weight;
    }
    for (ManagerHost& manager : stage_.cast.managers) manager.set_weights(control::Weights(config));
    weighted_ = true;
  }

  void watch(std::map<Head, Party>& parties, const std::vector<User*>& users) {
    std::vector<User::Tally> before;
    for (const User* user : users) before.push_back(user->tally());
    for (auto& [head, party] : parties) party.held = static_cast<double>(world_.blocks_of(head));
    scheduler_.run_until(world_.now() + kWindow, [&] {
      for (auto& [head, party] : parties) {
        const auto held = static_cast<double>(world_.blocks_of(head));
        party.least = std::min(party.least, held);
        party.most = std::max(party.most, held);
      }
      return false;
    });
    for (size_t index = 0; index < users.size(); ++index) {
      const User& user = *users[index];
      Party& party = parties.at(user.head);
      party.growth += static_cast<double>(user.tally().asked - before[index].asked) -
                      static_cast<double>(user.tally().let_go - before[index].let_go);
      const auto evictions = static_cast<double>(user.tally().evictions - before[index].evictions);
      if (user.answers_requests() || evictions >= kOftenEnough * in_seconds(kWindow)) continue;
      party.firm += static_cast<double>(user.blocks_held());
    }
  }

  void judge(const std::map<Head, Party>& parties) {
    scheduler_.count("pools that were shared steadily");
    const double level = level_of(parties, static_cast<double>(world_.blocks));
    const size_t devices = world_.in_pool().size();
    for (const auto& [head, party] : parties) {
      const double due = kDuePart * std::min(party.held + party.growth, party.share_at(level)) -
                         party.largest_claim * static_cast<double>(party.workers + devices);
      scheduler_.trace("head {}: weight {}, quota {}, held {}, growth {}, firm {}, from {} to {}, due {:.0f}",
                       raw(head), party.weight, party.quota, party.held, party.growth, party.firm,
                       party.least, party.most, due);
      expect(fmt::format("head {}, at its most,", raw(head)), std::llround(party.most), due);
      // With more devices it may be asked to move blocks between them.
      if (devices > 1 || party.lets_go || party.held < due) continue;
      expect(fmt::format("head {}, at its least,", raw(head)), std::llround(party.least), due);
    }
  }

  void judge_reserves(const std::vector<User*>& users) {
    BlockCount free = 0;
    for (const Server* server : world_.in_pool()) free += server->witness.room(false);
    BlockCount reserved = 0;
    for (User* user : users) reserved += user->blocks_reserved();
    if (free * 20 < world_.blocks && reserved * 50 > world_.blocks) {
      scheduler_.fail("reserves hold {} of a contested pool's {} blocks", reserved, world_.blocks);
    }
  }

  // What fits is granted within 0.5 s to a host that is below its share, and within 6 s to any.
  void claim_after_the_rivals(User& user) {
    for (User* each : stage_.users()) each->release_one();
    const BlockCount share = weighted_ ? 0 : world_.blocks / world_.heads;
    const bool below = world_.blocks_of(user.head) < share * 3 / 4;
    scheduler_.run_until(world_.now() + (below ? 500ms : 6s));
    const BlockCount most = below ? std::min(stage_.room(false), share / 8) : stage_.room(false);
    if (most == 0) return;
    scheduler_.count("claims that had to fit once their rivals had stopped");
    user.claim_surely(most, false);
    stage_.await_calls();
  }

  Stage& stage_;
  Scheduler& scheduler_;
  Chance& chance_;
  World& world_;
  bool weighted_ = false;
};

}  // namespace

void share_a_full_pool(Stage& stage, std::optional<Scene> only) { FullPool(stage).play(only); }

}  // namespace tenure::sim
