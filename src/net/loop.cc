#include "net/loop.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "net/link.h"

namespace tenure::net {
namespace {

// After bytes have moved on a ring, a reply that is due is polled for this long: about what a sleep costs.
constexpr Duration kSpin = 50us;
// While rings keep a loop busy, its sockets are looked at this often.
constexpr Duration kSocketInterval = 50us;

class FdWatch : public Loop::Watch {
 public:
  FdWatch(Poller& poller, int fd, Runtime::Callback callback)
      : entry_(poller, fd, EPOLLIN,
               [shared = std::make_shared<Runtime::Callback>(std::move(callback))](uint32_t /*events*/) {
                 const auto kept = shared;  // it may destroy its own watch
                 (*kept)();
               }) {}

 private:
  Poller::Entry entry_;
};

// Lets go of a loop's lock, if it has one, for a wait.
class Unlocked {
 public:
  explicit Unlocked(std::unique_lock<std::mutex>* lock) : lock_(lock) {
    if (lock_ != nullptr) lock_->unlock();
  }
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;
  ~Unlocked() {
    if (lock_ != nullptr) lock_->lock();
  }

 private:
  std::unique_lock<std::mutex>* lock_;
};

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

std::mt19937_64 seeded_at_random() {
  const Key bytes = random_key();
  std::seed_seq seed(bytes.begin(), bytes.end());
  return std::mt19937_64(seed);
}

}  // namespace

struct Loop::Parts {
  explicit Parts(Loop& loop) : hub{loop} {}

  bool spin(Instant now, Instant deadline, std::unique_lock<std::mutex>* lock);
  bool doze();

  Hub hub;
  std::mt19937_64 random = seeded_at_random();
  const Duration spin_for = usable_cores() > 1 ? kSpin : 0s;
  std::optional<Instant> waiting_until;  // while a thread is in turn() without the lock
  Instant sockets_seen{};
  Instant spin_until{};
  uint64_t ring_progress = 0;
  std::vector<Ring::Probe> probes;
};

// Polls the rings for as long as a reply is likely to come soon. Returns whether one of them has news.
bool Loop::Parts::spin(Instant now, Instant deadline, std::unique_lock<std::mutex>* lock) {
  std::erase(hub.rings, nullptr);
  uint64_t progress = 0;
  bool due = false;
  for (const PipeLink* link : hub.rings) {
    progress += link->progress();
    due |= link->awaits_reply();
  }
  if (std::exchange(ring_progress, progress) != progress) spin_until = now + spin_for;
  const Instant end = std::min(deadline, spin_until);
  if (!due || end <= now) return false;

  for (const PipeLink* link : hub.rings) probes.push_back(link->pipe().ring()->probe());
  bool news = false;
  waiting_until = end;
  {
    const Unlocked unlocked(lock);
    while (!(news = std::ranges::any_of(probes, &Ring::Probe::fired)) && !hub.poller.woken() &&
           hub.runtime.now() < end) {
      relax();
    }
  }
  waiting_until.reset();
  probes.clear();
  return news;
}

// False if a ring has news already.
bool Loop::Parts::doze() {
  return std::ranges::all_of(
      hub.rings, [](const PipeLink* link) { return link == nullptr || link->pipe().ring()->doze(true); });
}

Loop::Loop() : parts_(std::make_unique<Parts>(*this)) {}
Loop::~Loop() = default;

Instant Loop::now() const { return std::chrono::steady_clock::now(); }
uint64_t Loop::random() { return parts_->random(); }

std::unique_ptr<Link> Loop::dial(const Endpoint& endpoint, const Credential& credential,
                                 Link::Observer& observer) {
  return std::make_unique<PipeLink>(parts_->hub, endpoint, credential, observer);
}

std::unique_ptr<Loop::Watch> Loop::watch(int fd, Callback callback) {
  return std::make_unique<FdWatch>(parts_->hub.poller, fd, std::move(callback));
}

void Loop::turn(Instant until, std::unique_lock<std::mutex>* lock) {
  Hub& hub = parts_->hub;
  const auto deadline = [&] { return std::min(until, next_timer().value_or(until)); };
  flush();

  const Instant began = now();
  const bool news = !hub.rings.empty() && parts_->spin(began, deadline(), lock);
  if (!news || hub.poller.woken() || began - parts_->sockets_seen > kSocketInterval) {
    const Instant end = deadline();
    const bool sleep = !news && end > began && parts_->doze();
    const Duration timeout = !sleep ? 0s : end == Instant::max() ? Duration::max() : end - now();
    parts_->waiting_until = sleep ? end : began;
    {
      const Unlocked unlocked(lock);
      hub.poller.wait(timeout);
    }
    parts_->waiting_until.reset();
    if (!hub.rings.empty()) parts_->sockets_seen = now();
    hub.poller.dispatch();
  }
  // By index, since a callback may add to the list.
  for (size_t i = 0; i < hub.rings.size(); ++i) {  // NOLINT(modernize-loop-convert)
    PipeLink* link = hub.rings[i];
    if (link != nullptr && (link->pipe().readable() || link->pipe().stuck())) link->serve();
  }
  run_due_timers();
  flush();
}

void Loop::flush() {
  const std::optional<Instant>& waiting_until = parts_->waiting_until;
  bool stuck = false;
  for (PipeLink* link : parts_->hub.unsent) {
    Ring* ring = link->pipe().ring();
    // A thread that sleeps in turn() still needs the doorbell.
    if (ring != nullptr && !waiting_until) ring->rouse();
    link->flush();
    stuck |= ring != nullptr && link->pipe().stuck();
  }
  parts_->hub.unsent.clear();
  if (waiting_until && (stuck || next_timer().value_or(Instant::max()) < *waiting_until)) wake();
}

void Loop::wake() { parts_->hub.poller.wake(); }

void Loop::run_until_stopped() {
  const sigset_t signals = stop_signals();
  const Fd pending(checked(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot wait for signals"));
  bool stopped = false;
  const auto watching = watch(pending.get(), [&] {
    signalfd_siginfo signal;
    stopped = read(pending.get(), &signal, sizeof signal) > 0;
  });
  while (!stopped) turn(Instant::max());
}

void block_stop_signals() {
  const sigset_t signals = stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace tenure::net
