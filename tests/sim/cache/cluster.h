// The machines of one run, and what their systems would do: start each service, and again once it has ended.
#pragma once

#include "core/net/cuts.h"
#include "ledger.h"
#include "program.h"
#include "user.h"

namespace tenure::sim {

class Service {
 public:
  Service(Site& site, std::string name, Arguments arguments)
      : site_(site), name_(std::move(name)), arguments_(std::move(arguments)) {}
  Service(const Service&) = delete;
  virtual ~Service() = default;

  const std::string& name() const { return name_; }
  Program* program() { return program_ && program_->is_running() ? &*program_ : nullptr; }
  // Whether it runs, and has not been told to stop.
  bool is_up() { return program() != nullptr && !on_stop_; }
  void start();
  void start_after(Duration delay);  // unless it is started or killed meanwhile
  virtual void kill();
  // SIGTERM. `then` runs once it has ended, however that comes about.
  void stop(std::function<void()> then);

  Duration clock_lead{};
  // It has failed by itself, and will be started again.
  std::function<void()> on_failure;
  std::function<void(ByteView)> on_mail;

 private:
  void note_exit(int code);
  void note_stop();

  Site& site_;
  const std::string name_;
  const Arguments arguments_;
  std::optional<Program> program_;
  std::function<void()> on_stop_;
  uint64_t lives_ = 0;
};

// A process that makes the calls that it is given, and enters them in the ledger.
class User final : public Service {
 public:
  User(Site& site, Ledger& ledger, Head of, unsigned number, const std::filesystem::path& agent_socket,
       uint32_t largest_value);

  void kill() override;
  bool can_call() const;
  bool is_calling() const;
  // REQUIRES: can_call().
  void call(Call call, std::function<void(const Call&)> then = {});

  const Head head;

 private:
  struct Caller {
    Ledger::Entries entries;  // none if it is idle
    std::function<void(const Call&)> then;
  };
  void take(const Call& answered);

  Ledger& ledger_;
  bool is_open_ = false;
  std::array<Caller, kCallers> callers_;
};

struct Shape {
  unsigned hosts = 0;
  unsigned devices = 0;
  BlockCount device_blocks = 0;
  uint32_t largest_value = 0;
};

struct Host {
  Host(Site& site, Ledger& ledger, Head of, uint32_t largest_value);
  void boot();
  void power_off();

  const Head head;
  const std::filesystem::path run;  // which a boot clears
  Service agent;
  Service keeper;
  std::deque<User> users;
  bool is_on = false;

 private:
  Chance& chance_;
};

class Cluster {
 public:
  // Writes its folder, and starts everything.
  Cluster(Scheduler& scheduler, Ledger& ledger, const Shape& shape);

  // Runs `tenure` with those arguments, and gives `then` its exit code and output.
  void run(Arguments arguments, std::function<void(int, const std::string&)> then, Duration clock_lead = 1h);
  bool runs_commands() const { return !commands_.empty(); }
  std::filesystem::path memory_of(unsigned device) const;

  Site site;
  const net::Cuts cuts;
  std::deque<Service> devices;
  std::deque<Service> managers;
  std::deque<Host> hosts;

 private:
  void write_folder(const Shape& shape);

  std::list<Program> commands_;
};

}  // namespace tenure::sim
