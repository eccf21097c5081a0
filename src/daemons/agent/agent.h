// A host's agent: it attaches to each device, beats, gives workers their slots and cleans up after them.
// Destroying it is a crash, which is always safe.
#pragma once

#include <set>

#include "client/agent_link/stand_in.h"
#include "control/pool/site.h"
#include "core/protocol/grant.h"
#include "core/runtime/task.h"
#include "daemons/agent/state.h"

namespace tenure::agent {

struct AgentOptions {
  Head head{};
  uint32_t key_generation = 0;
  Key key{};           // the head's
  uint32_t hosts = 1;  // in the cluster's configuration
  std::vector<control::Site> devices;
};

// A device on which the agent has a live incarnation.
struct Foothold {
  control::Site site;
  Credential credential;
  Duration rest{};  // which any beat in the agent's place must keep up
};

// The world outside an agent, besides the devices. No call may change the agent.
class AgentEnvironment {
 public:
  virtual ~AgentEnvironment() = default;
  // Returns whether the agent's next start will find this state.
  virtual bool save(const State& state) = 0;
  // Whether the worker's process exists, even if it is paused. Once false, false for good.
  virtual bool lives(Use use) = 0;
  // What the slot's workers were told, living or not. Null if none has left any.
  virtual Testimonies* testimonies(Slot /*slot*/) { return nullptr; }
  // The worker is no longer a member.
  virtual void forget(Use /*use*/) {}
  // It may be dropped if the worker is not connected: join() sends it again.
  virtual void grant(Use use, const Grant& grant) = 0;
  // If the worker is connected and running, Agent::hear_from() follows.
  virtual void ping(Use /*use*/) {}
  // Every worker should look at that device's offers and release requests.
  virtual void ring(DeviceIndex /*device*/) {}
  virtual void report(const std::string& /*event*/) {}
};

class DeviceAgent;
class IncarnationKeeper;
struct AgentContext;

class Agent {
 public:
  // `saved`: the last state saved since this host booted.
  Agent(Runtime& runtime, AgentOptions options, AgentEnvironment& environment, State saved);
  ~Agent();

  enum class Admission : uint8_t { kJoined, kFull, kUnsaved };
  // Gives a living worker a slot, or after a restart the one that it had. Its Grant follows.
  Admission join(const AgentMember& member);

  void hear_from(Use use);
  // The worker has given that tenancy up. If it still stands, it is fenced and swept, and another follows.
  void end_tenancy(Use use, const Identity& tenancy);

  // Frees the slots of dead workers. It runs every 100 ms by itself.
  void check_workers();

  // Takes on new devices, and follows those that have moved or left. It keeps any that `devices` lacks, if it
  // has attached there.
  void extend(std::span<const control::Site> devices, uint32_t hosts);

  // Before an orderly exit: if workers still run, sees to it that the host is not fenced for silence within
  // kGrace. Either they stand in for the agent, or it asks every device for the whole of that time.
  // With no workers it asks for a token amount, which tells the managers that it means to be back.
  Task<> stop();

  const State& state() const;
  // By device: kOk if it is attached and its beats are answered, and otherwise why not.
  std::vector<Status> standings() const;
  std::vector<Foothold> footholds() const;
  Duration until_tick(Duration period) const;  // so that a chore shares the beats' wake-up
  // Each device where it answers, which may not be where the latest list has it.
  std::vector<control::Site> sites() const;
  // The first device in use that the latest list lacks, or has where it does not answer.
  std::optional<DeviceIndex> mislisted() const;

 private:
  control::Site believed(std::span<const control::Site> devices, size_t index) const;
  void follow(size_t index, control::Site site);
  std::vector<control::Site> with_seated(std::vector<control::Site> devices) const;
  std::vector<IncarnationKeeper*> keepers() const;
  void take_on_unlisted();
  void members_changed();
  bool is_clean(Slot slot) const;
  bool is_cleaning_up() const;
  bool can_all_stand_in() const { return running_.size() == state().members.size(); }
  Task<> watch_workers();
  Task<> send_grants();
  std::optional<Slot> vacant_slot() const;

  std::unique_ptr<AgentContext> context_;
  std::vector<std::unique_ptr<DeviceAgent>> devices_;
  // Those on which it has attached, but that neither the list nor a worker has. Each stays here until its
  // incarnation proves to be live.
  std::map<size_t, std::unique_ptr<DeviceAgent>> unlisted_;
  std::map<Use, Grant> sent_;
  size_t listed_ = 0;      // of the devices
  std::set<Use> running_;  // heard from since the agent started, or since it began to stop
  bool stopping_ = false;
  Task<> watch_task_;
  Task<> grant_task_;
};

}  // namespace tenure::agent
