#include "program.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <sstream>

namespace tenure::sim {
namespace {

constexpr timeval kLongestTurn{.tv_sec = 120};  // of real time

// It starts afresh, since the simulator's heap would otherwise decide the order of its addresses.
[[noreturn]] void become_guest(Arguments arguments, const Fd& line, const Fd& output) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  dup2(line.get(), kLine);
  close_range(kLine + 1, ~0U, 0);
  std::vector<char*> words{const_cast<char*>(kGuestName)};
  for (std::string& word : arguments) words.push_back(word.data());
  words.push_back(nullptr);
  execv("/proc/self/exe", words.data());
  _exit(127);
}

}  // namespace

Site::Site(Scheduler& on)
    : scheduler(on), give_way_odds(on.chance.spread(64, 4096)), longest_delay(on.chance.spread(20us, 1ms)) {}

Program::Program(Site& site, std::string label, Duration clock_lead, const Arguments& arguments)
    : name(std::move(label)),
      site_(site),
      scheduler_(site.scheduler),
      output_(checked(memfd_create("output", 0), "memfd_create")) {
  scheduler_.trace("{} starts", name);
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), "socketpair");
  line_ = Fd(ends[0]);
  const Fd its_line(ends[1]);
  checked(setsockopt(line_.get(), SOL_SOCKET, SO_RCVTIMEO, &kLongestTurn, sizeof kLongestTurn), "setsockopt");
  Setup setup{scheduler_.chance.bits(), clock_lead, site.give_way_odds, site.tells_evictions};
  site.folder.path().string().copy(setup.ports.data(), setup.ports.size() - 1);
  checked(send(line_.get(), &setup, sizeof setup, 0), "send");
  pid_ = checked(fork(), "fork");
  if (pid_ == 0) become_guest(arguments, its_line, output_);
  site_.running.push_back(this);
  scheduler_.add(*this);
}

Program::~Program() {
  if (!is_running()) return;
  scheduler_.trace("{} is killed", name);
  reap();
}

int Program::reap() {
  kill(pid_, SIGKILL);
  int status = 0;
  waitpid(std::exchange(pid_, 0), &status, 0);
  site_.running.remove(this);
  scheduler_.remove(*this);
  stir({kEveryProgram});
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

std::string Program::output() const { return read_file(path_of(output_.get())); }

void Program::ambush(uint32_t points, std::function<void()> then) {
  ambush_in_ = points;
  on_ambush_ = std::move(then);
}

Time Program::next_wake() const {
  return std::max(paused_until_, mail_.empty() && signal_ == 0 ? std::min(wake_at_, stirred_at_) : 0s);
}

void Program::wake() {
  const Turn turn{std::max(scheduler_.now(), site_.reached), std::exchange(stall_, 0s),
                  std::exchange(ambush_in_, 0), std::exchange(signal_, 0),
                  std::exchange(stirred_at_, Time::max()) != Time::max()};
  Bytes message = copy_of(bytes_of(turn));
  if (!mail_.empty()) {
    append(message, mail_.front());
    mail_.pop_front();
  }
  send(line_.get(), message.data(), message.size(), MSG_NOSIGNAL);
  std::array<std::byte, sizeof(Report) + kMostMailBytes> room;
  ssize_t size = 0;
  while ((size = TEMP_FAILURE_RETRY(recv(line_.get(), room.data(), room.size(), 0))) >
         ssize_t{sizeof(Report)})
    on_mail(ByteView(room).first(size).subspan(sizeof(Report)));
  if (size < 0 && errno == EAGAIN) scheduler_.fail("{} waits for something that is not simulated", name);
  if (scheduler_.verbose()) trace_output();
  if (size > 0) return take(read_as<Report>(room));
  const int code = reap();
  scheduler_.trace("{} exits with {}", name, code);
  soon([then = std::move(on_exit), code] { then(code); });
}

void Program::take(const Report& report) {
  scheduler_.count("turns");
  scheduler_.mix(bytes_of(report.now));
  site_.reached = report.now;
  wake_at_ = report.next_wake;
  waits_for_room_ = report.waits_for_room;
  for (const Report::Peer peer : std::span(report.peers).first(report.peers_used)) stir(peer);
  if (report.ambushed && on_ambush_) soon(std::exchange(on_ambush_, nullptr));
}

void Program::stir(Report::Peer peer) {
  for (Program* other : site_.running) {
    if ((peer.pid != kEveryProgram && peer.pid != other->pid_) || (peer.only_read && !other->waits_for_room_))
      continue;
    const Duration delay = peer.only_read ? 5us : scheduler_.chance.spread(5us, site_.longest_delay);
    other->stirred_at_ = std::min(other->stirred_at_, site_.reached + delay);
  }
}

// An event comes before any sleeper that is due at the same time.
void Program::soon(std::function<void()> event) {
  scheduler_.after(0s, [lives = std::weak_ptr(lives_), event = std::move(event)] {
    if (!lives.expired()) event();
  });
}

void Program::trace_output() {
  if (lseek(output_.get(), 0, SEEK_CUR) == static_cast<off_t>(traced_)) return;
  const std::string all = output();
  std::istringstream added(all.substr(std::exchange(traced_, all.size())));
  for (std::string line; std::getline(added, line);) scheduler_.trace("{} says: {}", name, line);
}

}  // namespace tenure::sim
