#include "core/net/link_thread.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>

#include "core/net/poll_time.h"
#include "core/net/spinner.h"

namespace tenure::net {
namespace {

// About what the peer takes for a piece, and what a sleep and a wake-up cost together.
constexpr Duration kSpin = 60us;
constexpr int kTrimAfterMs = 1000;
constexpr Duration kNoteInterval = 5ms;

}  // namespace

LinkThread::LinkThread(std::shared_ptr<Conversation> conversation, SpareCores& cores,
                       std::function<void()> on_news)
    : conversation_(std::move(conversation)),
      pipe_(conversation_->pipe()),
      cores_(cores),
      on_news_(std::move(on_news)) {
  const SignalsHeldOff held_off(SIGBUS);  // the program's signals are for its own threads
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "tenure-link");
    try {
      run();
    } catch (const std::exception&) {  // such as a lack of memory, which costs only the link
      post({}, true);
    }
  });
}

LinkThread::~LinkThread() {
  stopping_ = true;
  eventfd_write(bell_.get(), 1);
  thread_.join();
}

void LinkThread::lend(Op op, Bytes first, Loan loan) {
  lenders_.push_back(loan.lender);
  unadmitted_ += sizeof(RequestHeader) + first.size() + size_of_all(loan.body);
  {
    const MutexLock mail(mail_);
    requests_.push_back({op, std::move(first), std::move(loan)});
    has_requests_ = true;
    if (!std::exchange(asleep_, false)) return;
  }
  eventfd_write(bell_.get(), 1);
}

void LinkThread::revoke(const void* lender) {
  if (std::ranges::find(lenders_, lender) == lenders_.end()) return;
  const MutexLock mail(mail_);
  const MutexLock moving(moving_);
  admit_requests();
  conversation_->revoke(lender);
}

bool LinkThread::collect(std::vector<Answer>& answers) {
  const MutexLock mail(mail_);
  has_news_ = false;
  answers = std::exchange(answers_, {});
  for (Answer& answer : answers) {
    answer.reply.payload = answer.payload;
    if (answer.reply.status != Status::kRung && !lenders_.empty()) lenders_.pop_front();
  }
  return ended_;
}

void LinkThread::run() {
  Spinner spinner;
  PollTime poll_time(kSpin);
  Instant moved_at;
  Instant noted_at = steady_now();
  Duration noted_cpu = thread_cpu_time();
  while (!stopping_) {
    const Duration waited = steady_now() - moved_at;
    const bool moved = look(0) && step();
    const Instant now = steady_now();
    if (moved) {
      poll_time.note_wait(waited);
      moved_at = now;
      spinner.reset(now);
    }
    const bool stays_awake = moved || (now < moved_at + poll_time.get() && spinner.allowed(now));
    if (!stays_awake || now >= noted_at + kNoteInterval) {
      const Duration cpu = thread_cpu_time();
      cores_.note(now - noted_at, cpu - std::exchange(noted_cpu, cpu));
      if (!stays_awake) sleep();
      noted_at = steady_now();
    } else if (!moved) {
      spinner.pause(now);
    }
  }
}

// Returns whether a step might get anywhere.
bool LinkThread::look(int milliseconds) {
  const Ring* ring = pipe_.ring();
  if (ring == nullptr || milliseconds != 0) {
    std::array<pollfd, 2> watched{
        {{pipe_.socket().get(), static_cast<int16_t>(pipe_.events(true))}, {bell_.get(), POLLIN}}};
    poll(watched.data(), milliseconds != 0 ? 2 : 1, milliseconds);
    if (watched[0].revents != 0) pipe_.notice(watched[0].revents);
    can_write_ |= (watched[0].revents & POLLOUT) != 0;
    if (eventfd_t rings = 0; watched[1].revents != 0) eventfd_read(bell_.get(), &rings);
  }
  return can_write_ || has_requests_ || pipe_.readable() || (ring != nullptr && ring->has_news(false));
}

void LinkThread::admit_requests() {
  for (Request& request : std::exchange(requests_, {}))
    conversation_->lend(request.op, request.first, std::move(request.loan));
  backlog_ = conversation_->backlog();
  unadmitted_ = 0;
}

// Moves about one piece each way, and returns whether any byte moved. The analysis cannot follow locks that
// overlap.
bool LinkThread::step() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  std::unique_lock mail(mail_);
  std::unique_lock moving(moving_);
  has_requests_ = false;
  admit_requests();
  mail.unlock();

  conversation_->write();
  backlog_ = conversation_->backlog();
  can_write_ = conversation_->can_write_more();
  std::vector<Answer> answers;
  conversation_->begin_reading();
  while (const auto reply = conversation_->next_reply()) answers.push_back({*reply, copy_of(reply->payload)});
  const bool ended = conversation_->ended();
  moving.unlock();

  const bool moved = progress_.exchange(pipe_.progress()) != pipe_.progress();
  if (ended || !answers.empty()) post(std::move(answers), ended);
  return moved || ended;
}

void LinkThread::post(std::vector<Answer> answers, bool ended) {
  if (ended) stopping_ = true;
  {
    const MutexLock mail(mail_);
    std::ranges::move(answers, std::back_inserter(answers_));
    ended_ = ended;
    if (has_news_.exchange(true)) return;
  }
  on_news_();
}

void LinkThread::sleep() {
  bool is_large = false;
  {
    const MutexLock mail(mail_);
    if (has_requests_ || can_write_) return;
    asleep_ = true;
    is_large = pipe_.is_large();
  }
  Ring* ring = pipe_.ring();
  const bool idle = (ring == nullptr || ring->doze(true)) && !look(is_large ? kTrimAfterMs : -1);
  if (ring != nullptr) ring->rouse();
  const MutexLock mail(mail_);
  asleep_ = false;
  if (idle) pipe_.trim();
}

}  // namespace tenure::net
