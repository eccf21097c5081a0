// A simulated process: the Runtime on which one daemon or worker runs.
#pragma once

#include <list>

#include "core/runtime/runtime.h"
#include "scheduler.h"

namespace tenure::sim {

class Network;

enum class Machine : uint8_t {};
enum class Pid : uint32_t {};  // never reused

// Whatever runs on it must be destroyed first.
class Process final : public Runtime, public Sleeper {
 public:
  Process(Network& network, Machine on, std::string label);
  ~Process() override;

  Instant now() const override { return Instant(scheduler_.now() + clock_offset_); }
  uint64_t random() override { return scheduler_.chance.bits(); }
  std::unique_ptr<Link> dial(const Endpoint& endpoint, const Credential& credential,
                             Link::Observer& observer) override;
  // Half of all processes have none.
  unsigned spare_cores() override { return std::max<int64_t>(0, clock_offset_.count() % 8 - 3); }

  // Runs `callback` in this process: later if it is paused, and never if it dies first.
  void post(Duration delay, Callback callback);

  void pause_until(Time end) { paused_until_ = std::max(paused_until_, end); }
  Time paused_until() const { return paused_until_; }

  const Machine machine;
  const Pid pid;
  const std::string name;
  // Set by its owner, for the faults. Not to be called from inside the process, nor in place: it destroys it.
  Callback crash;
  // An agent's head, which may be taken for silent while this process is held up.
  std::optional<Head> beats_for;

 private:
  Time next_wake() const override;
  void wake() override { run_due_timers(); }

  Network& network_;
  Scheduler& scheduler_;
  const Duration clock_offset_;
  Time paused_until_{};
  std::list<Timer> posted_;
};

}  // namespace tenure::sim
