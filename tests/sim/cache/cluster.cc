#include "cluster.h"

#include <csignal>
#include <fstream>

#include "core/config/keys.h"

namespace tenure::sim {
namespace {

constexpr Duration kRestartAfter = 200ms;
constexpr unsigned kFirstPort = 7400;

Arguments command_in(const Site& site, Arguments arguments) {
  arguments.insert(arguments.end(), {"--dir", site.folder.path()});
  return arguments;
}

std::string last_words(const Program& program) {
  constexpr size_t kMost = 4000;
  const std::string output = program.output();
  return output.substr(output.size() - std::min(output.size(), kMost));
}

// An error of the product's own has exit code 1, and so has one that AddressSanitizer finds.
bool has_crashed(const Program& program, int code) {
  return code > 1 || program.output().find("Sanitizer") != std::string::npos;
}

}  // namespace

void Service::start() {
  if (program() != nullptr) return;
  ++lives_;
  program_.emplace(site_, name_, clock_lead, arguments_);
  program_->on_exit = [this](int code) { note_exit(code); };
  program_->on_mail = on_mail;
}

void Service::start_after(Duration delay) {
  site_.scheduler.after(delay, [this, life = lives_] {
    if (life == lives_) start();
  });
}

void Service::kill() {
  ++lives_;
  program_.reset();
  note_stop();
}

void Service::stop(std::function<void()> then) {
  ++lives_;
  on_stop_ = [before = std::move(on_stop_), then = std::move(then)] {
    if (before) before();
    then();
  };
  if (program() == nullptr) return note_stop();
  site_.scheduler.trace("{} is told to stop", name_);
  program_->signal(SIGTERM);
}

void Service::note_stop() {
  if (on_stop_) std::exchange(on_stop_, nullptr)();
}

void Service::note_exit(int code) {
  if (has_crashed(*program_, code == 128 + SIGTERM ? 0 : code))
    site_.scheduler.fail("crashed: {} ended with {}: {}", name_, code, last_words(*program_));
  if (on_stop_) return note_stop();
  if (!on_failure)
    return site_.scheduler.fail("crashed: {} ended by itself: {}", name_, last_words(*program_));
  on_failure();
  start_after(kRestartAfter);
}

User::User(Site& site, Ledger& ledger, Head of, unsigned number, const std::filesystem::path& agent_socket,
           uint32_t largest_value)
    : Service(site, fmt::format("user{}.{}", raw(of), number),
              {"user", agent_socket, std::to_string(largest_value)}),
      head(of),
      ledger_(ledger) {
  on_failure = [] {};  // its agent or the devices were not there as it opened its caches
  on_mail = [this](ByteView mail) { take(read_as<Call>(mail)); };
}

void User::kill() {
  for (Caller& caller : callers_) ledger_.abandon(std::exchange(caller, {}).entries);
  is_open_ = false;
  Service::kill();
}

bool User::can_call() const {
  return is_open_ && std::ranges::any_of(callers_, [](const Caller& each) { return each.entries.empty(); });
}

bool User::is_calling() const {
  return std::ranges::any_of(callers_, [](const Caller& each) { return !each.entries.empty(); });
}

void User::call(Call call, std::function<void(const Call&)> then) {
  call.head = raw(head);
  while (!callers_.at(call.caller).entries.empty()) ++call.caller;
  callers_[call.caller] = {ledger_.begin(head, *this, call), std::move(then)};
  if (program() != nullptr) program()->mail(bytes_of(call));
}

void User::take(const Call& answered) {
  is_open_ = true;
  if (answered.count == 0) return;
  const Caller caller = std::exchange(callers_[answered.caller], {});
  ledger_.end(caller.entries, answered);
  if (caller.then) caller.then(answered);
}

Host::Host(Site& site, Ledger& ledger, Head of, uint32_t largest_value)
    : head(of),
      run(site.folder / fmt::format("host-{}", raw(of))),
      agent(site, fmt::format("agent{}", raw(of)),
            command_in(site, {"agent", "--head", std::to_string(raw(of))})),
      keeper(site, fmt::format("keeper{}", raw(of)),
             command_in(site, {"cache", "--head", std::to_string(raw(of))})),
      chance_(site.scheduler.chance) {
  for (uint64_t count = chance_.between(1, 2); users.size() < count;)
    users.emplace_back(site, ledger, head, users.size(), run / "agent.sock", largest_value);
}

void Host::boot() {
  is_on = true;
  std::filesystem::remove_all(run);
  std::filesystem::create_directory(run);
  keeper.clock_lead = agent.clock_lead = chance_.spread(1min, 1000h);
  agent.start();
  keeper.start_after(chance_.spread(1ms, 50ms));
  for (User& user : users) {
    user.clock_lead = agent.clock_lead;
    user.start_after(chance_.spread(20ms, 200ms));
  }
}

void Host::power_off() {
  is_on = false;
  for (User& user : users) user.kill();
  keeper.kill();
  agent.kill();
}

Cluster::Cluster(Scheduler& scheduler, Ledger& ledger, const Shape& shape)
    : site(scheduler), cuts(site.folder / "cuts") {
  for (unsigned index = 0; index < shape.devices; ++index) {
    devices.emplace_back(
        site, fmt::format("device{}", index),
        command_in(site, {"pool", "--index", std::to_string(index), "--cuts", site.folder / "cuts"}));
  }
  for (uint64_t count = scheduler.chance.one_in(4) ? 3 : 1; managers.size() < count;) {
    const std::string index = std::to_string(managers.size());
    managers.emplace_back(site, "manager" + index, command_in(site, {"manager", "--index", index}));
  }
  for (Head head{}; raw(head) < shape.hosts; head = head + 1)
    hosts.emplace_back(site, ledger, head, shape.largest_value);
  write_folder(shape);
  for (std::deque<Service>* services : {&devices, &managers}) {
    for (Service& service : *services) {
      service.clock_lead = scheduler.chance.spread(1min, 1000h);
      service.start();
    }
  }
  for (Host& host : hosts) host.boot();
}

std::filesystem::path Cluster::memory_of(unsigned device) const {
  return site.folder / fmt::format("device-{}.memory", device);
}

void Cluster::write_folder(const Shape& shape) {
  std::ofstream file(site.folder / "cluster.toml");
  file << fmt::format("version = 1\nruntime = \"{}\"\n", site.folder.path().string());
  for (unsigned index = 0; index < shape.devices; ++index) {
    file << fmt::format(
        "[[device]]\naddress = \"127.0.0.1:{0}\"\nsize = \"{1}MiB\"\nmemory_budget = \"{1}MiB\"\n"
        "log_size = \"4MiB\"\nthreads = 1\n",
        kFirstPort + index, shape.device_blocks * kBlockBytes >> 20);
  }
  for (size_t left = managers.size(); left > 0; --left) file << "[[manager]]\n";
  const std::filesystem::path keys = site.folder / "keys";
  const Key root{1};
  cluster::write_root_key(keys, root);
  cluster::write_managers_key(keys, root);
  for (const Host& host : hosts) {
    file << fmt::format(
        "[[host]]\nhead = {0}\nrun = \"{1}\"\nsocket = \"{1}/agent.sock\"\nshare_cache = true\n",
        raw(host.head), host.run.string());
    cluster::write_head_key(keys, root, host.head, 0);
  }
}

void Cluster::run(Arguments arguments, std::function<void(int, const std::string&)> then,
                  Duration clock_lead) {
  const std::string name = fmt::format("`{}`", fmt::join(arguments, " "));
  const auto place =
      commands_.emplace(commands_.end(), site, name, clock_lead, command_in(site, std::move(arguments)));
  place->on_exit = [this, place, then = std::move(then)](int code) {
    if (has_crashed(*place, code))
      site.scheduler.fail("crashed: {} ended with {}: {}", place->name, code, last_words(*place));
    const std::string output = place->output();
    commands_.erase(place);
    then(code, output);
  };
}

}  // namespace tenure::sim
