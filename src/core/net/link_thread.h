// Carries on a conversation on a thread of its own, which sleeps while no byte can move.
#pragma once

#include <thread>

#include "core/base/mutex.h"
#include "core/net/conversation.h"
#include "core/net/spare_cores.h"

namespace tenure::net {

// Its calls are for the runtime's thread. A forked child must neither use nor destroy it.
class LinkThread {
 public:
  struct Answer {
    ReplyView reply;  // whose payload is the next member
    Bytes payload;
  };

  // `on_news` runs on the new thread when has_news() turns true. Throws std::system_error.
  LinkThread(std::shared_ptr<Conversation> conversation, SpareCores& cores, std::function<void()> on_news);
  ~LinkThread();

  void lend(Op op, Bytes first, Loan loan);
  void revoke(const void* lender);
  uint64_t progress() const { return progress_; }
  size_t backlog() const { return unadmitted_ + backlog_; }

  bool has_news() const { return has_news_; }
  // Returns whether the conversation has ended after these.
  bool collect(std::vector<Answer>& answers);

 private:
  struct Request {
    Op op;
    Bytes first;
    Loan loan;
  };

  void run();
  bool look(int milliseconds);
  bool step();
  void admit_requests() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mail_, moving_);
  void post(std::vector<Answer> answers, bool ended);
  void sleep();

  // Shared, so that a forked child never destroys it: the thread may have been halfway through a change.
  const std::shared_ptr<Conversation> conversation_ ABSL_PT_GUARDED_BY(moving_);
  Pipe& pipe_;  // the thread's own, but for its buffers
  SpareCores& cores_;
  const std::function<void()> on_news_;
  const Fd bell_ = make_eventfd();
  std::deque<const void*> lenders_;  // of the requests whose answers have not been collected
  bool can_write_ = false;           // the thread's own

  // The thread takes `mail_` before each step, so it cannot keep `moving_` from a caller who holds that.
  Mutex mail_;
  Mutex moving_;
  std::vector<Request> requests_ ABSL_GUARDED_BY(mail_);
  std::vector<Answer> answers_ ABSL_GUARDED_BY(mail_);
  bool asleep_ ABSL_GUARDED_BY(mail_) = false;
  bool ended_ ABSL_GUARDED_BY(mail_) = false;
  std::atomic<bool> has_requests_ = false;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<uint64_t> progress_ = 0;
  std::atomic<size_t> unadmitted_ = 0;  // bytes of `requests_`
  std::atomic<size_t> backlog_ = 0;     // the conversation's
  std::thread thread_;
};

}  // namespace tenure::net
