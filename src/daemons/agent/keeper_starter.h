// Starts the cache's keeper for a user, so that it does not end with that user's container or unit.
#pragma once

#include "core/net/loop.h"

namespace tenure::agent {

class KeeperStarter {
 public:
  KeeperStarter(net::Loop& loop, std::filesystem::path agent_socket)
      : loop_(loop), agent_socket_(std::move(agent_socket)) {}

  // It does nothing while an attempt is under way. A keeper that finds another ends at once.
  void start();
  bool is_under_way() const { return attempt_.running(); }
  bool has_failed() const { return has_failed_; }  // the last attempt

 private:
  Task<> attempt();

  net::Loop& loop_;
  const std::filesystem::path agent_socket_;
  bool has_failed_ = false;
  Task<> attempt_;
};

}  // namespace tenure::agent
