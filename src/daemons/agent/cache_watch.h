// Notices that the host's cache takes no sets, because its keeper is stalled or missing, or it has left.
// It also notices an index that cannot grow.
//
// It connects to the keeper and ends its own side at once. A keeper of any version answers that by hanging
// up, from the loop that serves sets. Silence is counted in looks, so the agent's own pause is none.
#pragma once

#include "core/base/system.h"

namespace tenure::agent {

class CacheWatch {
 public:
  static constexpr Duration kInterval = 1s;

  explicit CacheWatch(std::filesystem::path agent_socket) : agent_socket_(std::move(agent_socket)) {}

  // To be called every kInterval. Unless the cache is `in_use`, it needs no keeper.
  void look(bool in_use);
  // Whether none has come for a while, though the last has left values, offers or a drain to the next.
  bool needs_keeper() const;
  // With the next step. Empty if all is well.
  std::string problem() const;

 private:
  bool has_left() const;

  const std::filesystem::path agent_socket_;
  Fd probe_;
  bool is_missing_ = false;
  bool index_is_cramped_ = false;
  int silent_looks_ = 0;
  int missing_looks_ = 0;
};

}  // namespace tenure::agent
