#include "outages.h"

namespace tenure::sim {
namespace {

constexpr int kOutages = 4;  // of each scene
constexpr Duration kShortest = 5ms;
constexpr Duration kLongestShort = worker::kShortStall - 100ms;  // the rest is for the network
constexpr Duration kLongest = 2s;
constexpr Duration kNoticed = 30ms;  // that a stall is over
constexpr uint64_t kLateVictims = worker::Victims::kLateForClaim;

class Outages {
 public:
  Outages(Stage& stage, User& user)
      : stage_(stage), scheduler_(stage.scheduler), chance_(stage.chance), world_(stage.world), user_(user) {}

  void play() {
    for (User* user : stage_.users()) {
      user->close_reserve();
      user->release_all();
    }
    stall_the_last_room();
    interrupt_a_full_cache();
  }

 private:
  void rest() {
    stage_.await_calls();
    scheduler_.run_until(std::max(world_.now(), world_.disturbed_until) + 3s);
  }

  void fill() {
    while (!scheduler_.failed() && stage_.room(false) > 0) {
      user_.claim_surely(std::min(stage_.room(false), size_), false);
      stage_.await_calls();
    }
  }

  Time stall(Server& server, Duration longest) {
    const Time end = world_.disturb(world_.now() + chance_.spread(kShortest, longest));
    scheduler_.trace("d{} stalls for {} ms", raw(server.index), (end - world_.now()) / 1ms);
    server.pause_until(end);
    return end;
  }

  void insert(BlockCount blocks, uint64_t most_victims, bool surely = true) {
    const uint64_t before = user_.tally().evictions;
    // The limits allow for two victims where it is served. The scene's own small claims may need more.
    std::map<size_t, std::pair<uint64_t, BlockCount>> needed;
    uint64_t more = 0;
    user_.on_victim = [&](size_t device, BlockCount freed) {
      auto& [count, sum] = needed[device];
      if (sum >= blocks) return;
      ++count;
      sum += freed;
      if (sum >= blocks) more = std::max(more, beyond(count, 2));
    };
    user_.insert_one(blocks, surely);
    stage_.await_calls();
    user_.on_victim = nullptr;
    most_victims += more;
    if (const uint64_t victims = user_.tally().evictions - before; victims > most_victims) {
      scheduler_.fail("outage: an insert of {} blocks ended {} claims, not {}", blocks, victims,
                      most_victims);
    }
  }

  // A claim waits for the only device with room, and once that answers an insert uses it too.
  void stall_the_last_room() {
    for (int count = 0; count < kOutages && !scheduler_.failed(); ++count) {
      rest();
      fill();
      user_.release_one();
      rest();
      const auto room = [](const Server* server) { return server->witness.room(false); };
      Server& server = *std::ranges::max(world_.in_pool(), {}, room);
      if (room(&server) < 2) continue;
      scheduler_.count("stalls of the only device with room");
      const Time end = stall(server, kLongestShort);
      scheduler_.run_until(world_.now() + chance_.up_to(end - world_.now()));
      chance_.one_in(2) ? user_.claim_surely(1, false) : insert(1, 1 + kLateVictims);
      stage_.await_calls();
      scheduler_.run_until(std::max(world_.now(), end) + kNoticed);
      if (room(&server) > 0) insert(room(&server), 0);
    }
  }

  void interrupt_a_full_cache() {
    for (int count = 0; count < kOutages && !scheduler_.failed(); ++count) {
      rest();
      fill();
      insert(1, 1);
      scheduler_.count("outages under a full cache");
      const std::vector<Server*> servers = world_.in_pool();
      Server& server = *chance_.pick(servers);
      if (chance_.one_in(2)) {
        stall(server, kLongest);
      } else {
        world_.kill(server, world_.disturb(world_.now() + chance_.spread(kShortest, kLongest)), false);
      }
      const bool is_short = world_.disturbed_until <= world_.now() + kLongestShort;
      scheduler_.run_until(world_.now() + chance_.spread(10us, 100ms));
      // Each device may have one victim that is too small.
      insert(size_, 1 + servers.size() + kLateVictims, is_short);
    }
  }

  Stage& stage_;
  Scheduler& scheduler_;
  Chance& chance_;
  World& world_;
  User& user_;
  const BlockCount size_ = chance_.between((world_.blocks + 399) / 400, world_.blocks / 100);
};

}  // namespace

void ride_out_outages(Stage& stage) {
  const std::vector<User*> able = stage.able_users();
  if (!able.empty() && stage.all_grant() && !stage.on_offer())
    Outages(stage, *stage.chance.pick(able)).play();
}

}  // namespace tenure::sim
