// Takes over the values that a drained host offers. On a thread of its own, it gets and sets them as a user
// would, but under the hashes that they have, so that none outlives a clear.
#pragma once

#include <thread>

#include "client/cache/index.h"
#include "client/cache/sharing/answers.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

class Heir {
 public:
  Heir(std::filesystem::path agent_socket, Worker& worker, const Index& index)
      : agent_socket_(std::move(agent_socket)), worker_(worker), index_(index) {
    index.header().inherits = 0;
  }

  // An offer that makes no sense, or that it has no thread for, goes unanswered.
  void offer(const Delivery& letter, ByteView heirlooms);

 private:
  struct Offer {
    Delivery letter;
    std::vector<Heirloom> values;
    Instant came_at = Instant::clock::now();
  };

  void run(const std::stop_token& stop);
  // Returns the values that the host still lacks.
  std::vector<Decline> take(Lines& lines, const Offer& offer, const Interrupted& interrupted);
  enum class Stored : uint8_t { kWhole, kNoRoom, kFailed };
  Stored store(KeeperLink& keeper, const Heirloom& value, const Sought& got, Instant offered_at,
               const Interrupted& interrupted);

  const std::filesystem::path agent_socket_;
  Worker& worker_;
  const Index& index_;
  Switchboard board_;

  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::deque<Offer> offers_;  // under the mutex; one at most from each host
  std::jthread thread_;
};

}  // namespace tenure::cache
