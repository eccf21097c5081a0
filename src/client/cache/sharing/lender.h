// The keeper's thread that answers other members. It starts with the host's first shared value.
#pragma once

#include <thread>

#include "client/cache/sharing/loans.h"

namespace tenure::cache {

// Destroy it only once no room will be reserved any more: its letters may outlive it.
class Lender {
 public:
  Lender(Worker& worker, const Index& index, Loans& loans) : worker_(worker), index_(index), loans_(loans) {}

  // True once it listens at every device that answers.
  bool start();

 private:
  void run(const std::stop_token& stop);

  Worker& worker_;
  const Index& index_;
  Loans& loans_;
  std::atomic<bool> listens_ = false;
  std::jthread thread_;
};

}  // namespace tenure::cache
