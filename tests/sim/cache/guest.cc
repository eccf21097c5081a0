#include "guest.h"

#include <semaphore.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <list>
#include <set>

namespace tenure::sim::guest {
namespace {

constexpr Duration kLongestTurn = 50us;
constexpr Duration kLongestGiveWay = 300us;

struct Thread {
  Thread() { sem_init(&go, 0, 0); }

  sem_t go{};
  pthread_t id{};
  void* (*body)(void*) = nullptr;
  void* argument = nullptr;
  bool is_ending = false;

  // What it waits for.
  Time until{};
  const void* key = nullptr;
  const std::function<bool()>* ready = nullptr;
  bool woken = false;
};

struct Guest {
  Setup setup;
  Chance chance{setup.seed};
  std::list<Thread> threads;
  pthread_key_t ending{};
  Time now{};
  Time turn_ends{};
  uint32_t ambush_in = 0;
  Thread* ambushed = nullptr;
  bool stirred = false;
  std::map<int, Time> timers;
  std::set<int> lack_room;
  std::deque<Bytes> mail;
  Report report;
};

Guest* own = nullptr;
constinit thread_local Thread* self = nullptr;

// Meanwhile the C library is the real one.
class Outside {
 public:
  Outside() = default;
  Outside(const Outside&) = delete;
  ~Outside() {
    self = thread;
    errno = error_;
  }
  Thread* const thread = std::exchange(self, nullptr);

 private:
  const int error_ = errno;
};

void end_wait(Thread& thread) {
  thread.woken = true;
  thread.until = own->now;
  thread.key = nullptr;
  thread.ready = nullptr;
}

void send_report(ByteView mail) {
  Bytes message = copy_of(bytes_of(own->report));
  append(message, mail);
  if (send(kLine, message.data(), message.size(), MSG_NOSIGNAL) < 0) _exit(1);
}

void await_turn() {
  std::array<std::byte, sizeof(Turn) + kMostMailBytes> room;
  const ssize_t size = TEMP_FAILURE_RETRY(recv(kLine, room.data(), room.size(), 0));
  if (size <= 0) _exit(1);
  const auto turn = read_as<Turn>(room);
  own->now = turn.now;
  own->turn_ends = turn.now + kLongestTurn;
  own->stirred |= turn.stirred || turn.signal != 0;
  if (turn.ambush_in != 0) own->ambush_in = turn.ambush_in;
  if (Thread* thread = std::exchange(own->ambushed, nullptr)) thread->until += turn.stall;
  if (turn.signal != 0) kill(getpid(), turn.signal);
  if (const ByteView mail = ByteView(room).first(size).subspan(sizeof turn); !mail.empty()) {
    own->mail.push_back(copy_of(mail));
    wake(&own->mail);
  }
}

void end_turn() {
  Report& report = own->report;
  report.now = own->now;
  report.next_wake = std::ranges::min_element(own->threads, {}, &Thread::until)->until;
  for (const auto& [fd, when] : own->timers) report.next_wake = std::min(report.next_wake, when);
  report.ambushed = own->ambushed != nullptr;
  report.waits_for_room = !own->lack_room.empty();
  send_report({});
  report = {};
}

void look_at_descriptors() {
  own->stirred |= std::erase_if(own->timers, [](const auto& timer) {
                    return timer.second <= own->now && eventfd_write(timer.first, 1) == 0;
                  }) > 0;
  if (!std::exchange(own->stirred, false)) return;
  for (Thread& thread : own->threads) {
    if (thread.ready != nullptr && (*thread.ready)()) end_wait(thread);
  }
}

// Goes through as many turns as it takes.
Thread& choose_thread() {
  for (;; end_turn(), await_turn()) {
    look_at_descriptors();
    if (own->now >= own->turn_ends || own->ambushed != nullptr) continue;
    Thread* chosen = nullptr;
    for (uint64_t due = 0; Thread & thread : own->threads) {
      if (thread.until <= own->now && own->chance.one_in(++due)) chosen = &thread;
    }
    if (chosen != nullptr) return *chosen;
  }
}

void await_go(Thread& thread) { TEMP_FAILURE_RETRY(sem_wait(&thread.go)); }

bool wait(const void* key, const std::function<bool()>* ready, Time until) {
  const Outside outside;
  Thread& thread = *outside.thread;
  thread.key = key;
  thread.ready = ready;
  thread.until = until;
  thread.woken = false;
  if (Thread& next = choose_thread(); &next != &thread) {
    sem_post(&next.go);
    await_go(thread);
  }
  thread.key = nullptr;
  thread.ready = nullptr;
  return thread.woken;
}

// Other keys' destructors are the program's code, so this one waits for their second round.
void end_thread(void* ending) {
  auto* const thread = static_cast<Thread*>(ending);
  if (!std::exchange(thread->is_ending, true))
    return static_cast<void>(pthread_setspecific(own->ending, thread));
  self = nullptr;
  wake(thread);
  own->threads.remove_if([thread](const Thread& each) { return &each == thread; });
  sem_post(&choose_thread().go);
}

void* run_thread(void* started) {
  auto* const thread = static_cast<Thread*>(started);
  await_go(*thread);
  self = thread;
  pthread_setspecific(own->ending, thread);
  return thread->body(thread->argument);
}

}  // namespace

void begin() {
  Setup setup;
  if (recv(kLine, &setup, sizeof setup, 0) != sizeof setup) _exit(1);
  own = new Guest{setup};
  pthread_key_create(&own->ending, end_thread);
  await_turn();
  self = &own->threads.emplace_back();
#ifdef __SANITIZE_ADDRESS__
  // The check for leaks comes later. It yields while it has the heap locked, and a turn's end allocates.
  std::ignore = std::atexit([] { self = nullptr; });
#endif
}

bool is_inside() { return self != nullptr; }
const Setup& setup() { return own->setup; }
Chance& chance() { return own->chance; }
Time now() { return own->now; }

void pass_point(Duration takes) {
  own->now += takes;
  if (own->ambush_in > 0 && --own->ambush_in == 0) own->ambushed = self;
  if (own->chance.one_in(own->setup.give_way_odds)) {
    wait_on(nullptr, own->now + own->chance.spread(1us, kLongestGiveWay));
  } else if (own->now >= own->turn_ends || own->ambushed != nullptr) {
    wait_on(nullptr, own->now);
  }
}

bool wait_on(const void* key, Time until) { return wait(key, nullptr, until); }

int wake(const void* key, int most) {
  int woken = 0;
  for (Thread& thread : own->threads) {
    if (thread.key != key || woken == most) continue;
    end_wait(thread);
    ++woken;
  }
  return woken;
}

bool wait_for_descriptors(const std::function<bool()>& ready, Time until) {
  return wait(nullptr, &ready, until);
}

void stir() { own->stirred = true; }

void stir(Report::Peer peer) {
  Report& report = own->report;
  const auto listed = std::span(report.peers).first(report.peers_used);
  if (const auto known = std::ranges::find(listed, peer.pid, &Report::Peer::pid); known != listed.end()) {
    known->only_read &= peer.only_read;
  } else if (report.peers_used < report.peers.size()) {
    report.peers[report.peers_used++] = peer;
  } else {
    report.peers.back() = {kEveryProgram};
  }
}

void note_room(int socket, bool lacks_it) {
  if (lacks_it) {
    own->lack_room.insert(socket);
  } else {
    own->lack_room.erase(socket);
  }
}

void set_timer(int fd, Time when) {
  own->timers.erase(fd);
  if (when != Time::max()) own->timers.emplace(fd, when);
}

int start_thread(CreateThread create, pthread_t* id, const pthread_attr_t* attributes, void* (*body)(void*),
                 void* argument) {
  const Outside outside;
  Thread& thread = own->threads.emplace_back();
  thread.body = body;
  thread.argument = argument;
  thread.until = own->now;
  const int error = create(id, attributes, run_thread, &thread);
  if (error != 0) std::abort();  // the run would depend on the machine
  thread.id = *id;
  return 0;
}

void await_end(pthread_t id) {
  const auto found = std::ranges::find(own->threads, id, &Thread::id);
  if (found != own->threads.end()) wait_on(&*found);
}

Bytes receive_mail() {
  while (own->mail.empty()) wait_on(&own->mail);
  Bytes mail = std::move(own->mail.front());
  own->mail.pop_front();
  return mail;
}

void send_mail(ByteView mail) {
  const Outside outside;
  send_report(mail);
}

}  // namespace tenure::sim::guest

// The compiler puts a call of this at each branch of the files that CMakeLists.txt names.
extern "C" void pass_branch() asm("__sanitizer_cov_trace_pc");
void pass_branch() {
  if (tenure::sim::guest::is_inside()) tenure::sim::guest::pass_point(tenure::Duration(1));
}
