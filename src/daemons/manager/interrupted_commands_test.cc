// Commands that die half-way, or overlap while the pool's managers change and its policy is lost.
#include <random>

#include "daemons/manager/testing_quorum.h"

namespace tenure::manager {
namespace {

using control::Duty;
using control::Operator;
using control::Policy;

class InterruptedCommands : public Quorum {
 protected:
  using Command = std::function<Task<control::ChangeOutcome>(Operator&, bool on)>;

  InterruptedCommands() {
    add_server();
    begin(3);
  }

  control::ChangeOutcome finish(const Command& command, bool on) {
    Operator op(pool, pool.sites, {});
    return pool.run(command(op, on));
  }

  // It dies after each of its round trips in turn, and is run again.
  void cut_at_each_step(const Command& command, const std::function<bool(const Policy&)>& is_on) {
    int trips = 0;
    for (bool was_cut = true; std::exchange(was_cut, false); ++trips) {
      for (const bool on : {true, false}) {
        {
          Operator op(pool, pool.sites, {});
          const Task<control::ChangeOutcome> first = command(op, on);
          pool.pass(trips * pool.round_trip);
          was_cut |= first.running();
        }
        ASSERT_EQ(finish(command, on).shortfall(), "") << trips;
        Operator op(pool, pool.sites, {});
        for (const auto& device : pool.run(op.status()).devices) ASSERT_EQ(is_on(device.policy), on) << trips;
        const auto has_it = [&](const QuorumDisk& disk) { return is_on(disk.policy) == on; };
        ASSERT_GE(std::ranges::count_if(std::span(disks).first(3), has_it), 2) << trips;
      }
    }
    EXPECT_GT(trips, 10);
  }
};

class EachStep : public InterruptedCommands {
 protected:
  EachStep() { pool.round_trip = 1ms; }
};

TEST_F(EachStep, OfABanOrUnban) {
  cut_at_each_step([](Operator& op, bool on) { return on ? op.ban(kHead) : op.unban(kHead); },
                   [](const Policy& policy) { return policy.bans(kHead); });
}

TEST_F(EachStep, OfAQuota) {
  const auto is_low = [](const Policy& policy) { return policy.limit(kHead) == 8; };
  cut_at_each_step([](Operator& op, bool on) { return op.set_quota(kHead, on ? 8 : 16); }, is_low);
}

TEST_F(EachStep, OfAHostsDrain) {
  cut_at_each_step([](Operator& op, bool on) { return op.set_drained(kHead, on); },
                   [](const Policy& policy) { return policy.limit(kHead) == 0; });
}

TEST_F(EachStep, OfADevicesDrain) {
  cut_at_each_step(
      [](Operator& op, bool on) { return op.set_duty(kFirst, on ? Duty::kDraining : Duty::kServing); },
      [](const Policy& policy) { return policy.drains(0); });
}

TEST_F(EachStep, OfTheSilenceTimeoutOrItsSuspension) {
  cut_at_each_step([](Operator& op, bool on) { return op.set_silence(on ? 10min : 20min); },
                   [](const Policy& policy) { return policy.pool.silence() == 10min; });
  cut_at_each_step([](Operator& op, bool on) { return op.suspend_silence(on ? 20h : 0h); },
                   [](const Policy& policy) { return policy.suspension_end(1) > device::kStart + 10h; });
}

TEST_F(EachStep, OfAFenceOrRevocation) {
  uint16_t head = 0;
  for (const bool revokes : {false, true}) {
    const Command command = [&](Operator& op, bool /*on*/) {
      return revokes ? op.revoke_keys(Head{head}, 1) : op.fence(Head{head});
    };
    bool was_cut = true;
    for (int trips = 0; was_cut; ++trips, ++head) {
      for (device::Rig& each : pool.rigs) each.attach(head);
      {
        Operator op(pool, pool.sites, {});
        const Task<control::ChangeOutcome> first = command(op, true);
        pool.pass(trips * pool.round_trip);
        was_cut = first.running();
      }
      ASSERT_EQ(finish(command, true).shortfall(), "") << trips;
      for (device::Rig& each : pool.rigs) ASSERT_FALSE(each.record(head).tenancy.is_live()) << trips;
    }
  }
}

// Manager 0's disk may go back to any time, even to an earlier founding or another number of managers.
TEST_F(InterruptedCommands, FoundingsNewManagersAndOverlapsUndoNothingUnderRandomFaults) {
  std::mt19937 chance(1);  // NOLINT(cert-msc51-cpp)
  const Command set_ban = [](Operator& op, bool on) { return on ? op.ban(kHead) : op.unban(kHead); };
  const auto list = [this](unsigned count) {
    listed = count;
    for (device::Rig& each : pool.rigs) {
      each.options.file.managers = count;
      each.device->set_file(each.options.file);
    }
    for (unsigned index = 0; index < managers.size(); ++index)
      index >= count ? managers[index].reset() : managers[index] ? follow_file(index) : start(index);
    pool.pass(2s);
  };
  const auto disturb = [&] {
    const unsigned index = chance() % listed;
    const unsigned kind = chance() % 5;
    if (kind == 0) return wipe(index % 2);
    if (kind == 1) return restart(pool.rigs[index % 2]);
    if (kind == 2) return managers[index].reset();
    kind == 3 ? start(index) : start_with(0, disks[0].past[chance() % disks[0].past.size()]);
  };
  const auto is_banned_on = [](device::Rig& device) {
    return device.manager.read<PolicyRecord>(device.layout.policy.at(raw(kHead))).banned.value() != 0;
  };
  unsigned judged = 0;
  for (int turn = 0; turn < 60; ++turn) {
    SCOPED_TRACE(turn);
    list(listed);
    if (chance() % 4 == 0) {
      managers = {};
      for (QuorumDisk& disk : disks) disk.policy = {};
      for (const size_t device : {0, 1}) wipe(device);
    }
    list(std::clamp<unsigned>(listed + chance() % 3 - 1, 3, 5));

    // The earlier command has acted, and waits for a device.
    const bool bans = chance() % 2 == 0;
    Operator first(pool, pool.sites, {});
    Operator second(pool, pool.sites, {});
    pool.down[1] = true;
    const Task<control::ChangeOutcome> earlier = set_ban(first, !bans);
    pool.pass(1500ms);
    ASSERT_NE(is_banned_on(rig), bans);
    Task<control::ChangeOutcome> later = set_ban(second, bans);
    pool.pass(static_cast<int>(chance() % 1000) * 1ms);
    pool.down[1] = false;
    ASSERT_EQ(pool.run(std::move(later)).shortfall(), "");

    for (int fault = 0; fault < 8; ++fault) {
      disturb();
      pool.pass(static_cast<int>(chance() % 500) * 1ms);
      for (device::Rig& each : pool.rigs) {
        if (obstacle_in(each.header()) != Status::kOk) continue;
        ASSERT_EQ(is_banned_on(each), bans);
        ++judged;
      }
    }
  }
  EXPECT_GT(judged, 500);
}

}  // namespace
}  // namespace tenure::manager
