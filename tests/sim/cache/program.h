// A process of the product, as the simulator sees it. See guest.h for its inside.
#pragma once

#include <deque>
#include <list>

#include "core/base/system.h"
#include "core/base/temp_folder.h"
#include "turn.h"

namespace tenure::sim {

class Program;
using Arguments = std::vector<std::string>;

// What all programs of a run share.
struct Site {
  explicit Site(Scheduler& on);

  Scheduler& scheduler;
  const TempFolder folder{"/dev/shm"};
  const uint64_t give_way_odds;
  const Duration longest_delay;  // before a program notices what another has sent
  bool tells_evictions = false;
  std::list<Program*> running;
  Time reached{};  // programs run a little ahead of the scheduler
};

// Its callbacks run as events of their own, so they may destroy it, and none runs once it is destroyed.
class Program final : private Sleeper {
 public:
  // The arguments are those of `tenure`, or else "user" and those of use_cache.
  Program(Site& site, std::string label, Duration clock_lead, const Arguments& arguments);
  Program(const Program&) = delete;
  ~Program() override;  // SIGKILL

  bool is_running() const { return pid_ != 0; }
  std::string output() const;
  void mail(ByteView bytes) { mail_.push_back(copy_of(bytes)); }
  void signal(int number) { signal_ = number; }
  void pause_until(Time end) { paused_until_ = std::max(paused_until_, end); }
  // Stops it at that many points from now, and calls `then` before it runs on.
  void ambush(uint32_t points, std::function<void()> then);
  // From that callback: only the thread that was ambushed waits so long.
  void stall_thread(Duration time) { stall_ = time; }

  const std::string name;
  std::function<void(ByteView)> on_mail;  // this one runs at once, and must not destroy it
  std::function<void(int)> on_exit;

 private:
  Time next_wake() const override;
  void wake() override;
  void take(const Report& report);
  void stir(Report::Peer peer);
  int reap();
  void soon(std::function<void()> event);
  void trace_output();

  Site& site_;
  Scheduler& scheduler_;
  const std::shared_ptr<bool> lives_ = std::make_shared<bool>();
  const Fd output_;
  size_t traced_ = 0;
  Fd line_;
  pid_t pid_ = 0;
  Time wake_at_{};
  Time stirred_at_ = Time::max();
  Time paused_until_{};
  bool waits_for_room_ = false;
  std::deque<Bytes> mail_;
  int signal_ = 0;
  uint32_t ambush_in_ = 0;
  std::function<void()> on_ambush_;
  Duration stall_{};
};

}  // namespace tenure::sim
