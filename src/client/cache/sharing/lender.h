// The keeper's thread that answers other members. It starts once the host has a shared namespace.
#pragma once

#include <thread>

#include "client/cache/sharing/loans.h"

namespace tenure::cache {

class Lender {
 public:
  Lender(std::filesystem::path agent_socket, Worker& worker, const Index& index, Loans& loans)
      : agent_socket_(std::move(agent_socket)), worker_(worker), index_(index), loans_(loans) {}

  // True once it listens at every device that answers.
  bool start();
  // REQUIRES: no more room will be reserved, since its letters may outlive it.
  void stop() { thread_ = {}; }

  // Offers every shared value to the other members.
  void bequeath() { bequeathing_ = thread_.joinable(); }
  bool is_bequeathing() const { return bequeathing_; }

 private:
  void run(const std::stop_token& stop);

  const std::filesystem::path agent_socket_;
  Worker& worker_;
  const Index& index_;
  Loans& loans_;
  std::atomic<bool> listens_ = false;
  std::atomic<bool> bequeathing_ = false;
  std::jthread thread_;
};

}  // namespace tenure::cache
