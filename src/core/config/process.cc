#include "core/config/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "core/base/system.h"

namespace tenure::cluster {
namespace {

constexpr int kExecMilliseconds = 2000;

// Runs in the parent's memory, so nothing here may allocate or lock. Returns only on failure, with errno set.
void become(char* const* argv, const ChildOptions& options, const Fd& input, const Fd& output, pid_t parent) {
  if (options.own_session) setsid();
  if (options.own_group) setpgid(0, 0);
  if (options.cores != nullptr) sched_setaffinity(0, sizeof *options.cores, options.cores);
  if (options.die_with_parent) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) return;
  }
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  dup2(input.get(), STDIN_FILENO);
  if (output) {
    dup2(output.get(), STDOUT_FILENO);
    dup2(output.get(), STDERR_FILENO);
  }
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int fd : options.keep) fcntl(fd, F_SETFD, 0);
  execvp(argv[0], argv);
}

}  // namespace

Child::Child(const std::vector<std::string>& argv, const ChildOptions& options) {
  const std::string what = "cannot run " + argv.at(0);
  std::vector<char*> words(argv.size() + 1);
  for (size_t i = 0; i < argv.size(); ++i) words[i] = const_cast<char*>(argv[i].c_str());
  const Fd input = open_file("/dev/null", O_RDONLY);
  const Fd output =
      options.output.empty()
          ? Fd()
          : open_file(options.output, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, options.output_mode);

  // A successful exec closes this pipe; a failed one writes errno to it.
  PipeEnds failure = make_pipe();
  const pid_t parent = getpid();
  // fork would copy our page tables, which are large in a process that audits a pool.
  const pid_t pid = vfork();
  if (pid == 0) {
    become(words.data(), options, input, output, parent);
    const int error = errno;
    _exit(write(failure.writing.get(), &error, sizeof error) < 0 ? 126 : 127);
  }
  pid_ = checked(pid, what);
  failure.writing = {};
  // A process that another thread has just forked keeps the pipe open. By now the exec has ended, unless a
  // sanitizer has made a fork of the vfork.
  pollfd ended{.fd = failure.reading.get(), .events = POLLIN};
  int error = 0;
  if (TEMP_FAILURE_RETRY(::poll(&ended, 1, kExecMilliseconds)) > 0 &&
      read(ended.fd, &error, sizeof error) > 0) {
    wait();
    throw std::system_error(error, std::generic_category(), what);
  }
}

Child::Child(Child&& other) noexcept : pid_(std::exchange(other.pid_, 0)), status_(other.status_) {}

Child& Child::operator=(Child other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(status_, other.status_);
  return *this;
}

Child::~Child() {
  signal(SIGKILL);
  reap(0);
}

void Child::signal(int number) {
  if (pid_ != 0 && !status_) kill(pid_, number);
}

void Child::reap(int flags) {
  if (pid_ == 0 || status_) return;
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid_, &status, flags)) == 0) return;
  status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

std::optional<int> Child::poll() {
  reap(WNOHANG);
  return status_;
}

std::optional<int> Child::wait_for(Duration patience) {
  poll_until(patience, 2ms, [this] { return poll().has_value(); });
  return status_;
}

int Child::wait() {
  reap(0);
  return status_.value();
}

std::filesystem::path own_executable() {
  constexpr std::string_view kReplaced = " (deleted)";
  std::string file = std::filesystem::read_symlink("/proc/self/exe");
  if (file.ends_with(kReplaced)) file.resize(file.size() - kReplaced.size());
  return file;
}

}  // namespace tenure::cluster
