// The keeper's thread that answers other members. It starts once the host has a shared namespace.
#pragma once

#include <thread>

#include "client/cache/sharing/loans.h"
#include "client/cache/sharing/mailroom.h"

namespace tenure::cache {

class Lender {
 public:
  Lender(Worker& worker, const Index& index, Loans& loans) : worker_(worker), index_(index), loans_(loans) {}

  // It does nothing if the process is at its limit of threads.
  void start(bool doubts_membership = false);
  // Whether it listens, and has done so at each of the value's devices in that era. Until then, other hosts
  // might neither get the value nor erase it.
  bool answers_for(const Location& value) const;
  Standing standing() const;
  // The eras to which shared values must keep, because other devices refuse it. Empty if none does.
  std::vector<Era> confinement() const;
  Mailroom& mailroom() { return mailroom_; }
  bool has_started() const { return thread_.joinable(); }
  // REQUIRES: no more room will be reserved, since its letters may outlive it.
  void stop() { thread_ = {}; }

 private:
  void run(bool doubts_membership, const std::stop_token& stop);

  Worker& worker_;
  const Index& index_;
  Loans& loans_;
  Mailroom mailroom_;
  mutable Mutex mutex_;
  Standing standing_ ABSL_GUARDED_BY(mutex_);  // with none enrolled while it listens nowhere
  std::jthread thread_;
};

}  // namespace tenure::cache
