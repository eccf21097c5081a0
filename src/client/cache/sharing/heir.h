// Takes over the values that a drained host offers. On a thread of its own, it gets and sets them as a user
// would, but under the hashes and ages that they have, so that none outlives a clear or evicts a newer one.
#pragma once

#include <thread>

#include "client/cache/index.h"
#include "client/cache/sharing/notes.h"
#include "client/cache/sharing/switchboard.h"

namespace tenure::cache {

class Heir {
 public:
  Heir(std::filesystem::path agent_socket, Worker& worker, const Index& index)
      : agent_socket_(std::move(agent_socket)), worker_(worker), index_(index) {
    index.header().inherits = 0;
  }

  // An offer that makes no sense, or that it has no thread for, goes unanswered.
  void offer(size_t device, const Delivery& letter, ByteView note);
  // For a host that is drained itself.
  static void decline(Lines& lines, size_t device, const Delivery& letter, ByteView note);

 private:
  struct Offer {
    size_t device = 0;
    Delivery letter;
    std::vector<Heirloom> values;
    Instant written_at;  // by this host's clock
    bool may_evict = false;
  };
  class Intake;

  Instant time_of_writing(Head holder, OfferTerms terms, bool is_first);
  void run(const std::stop_token& stop);

  const std::filesystem::path agent_socket_;
  Worker& worker_;
  const Index& index_;
  Switchboard board_;
  std::map<Head, Instant> bequests_began_;  // for the thread that calls offer()

  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::deque<Offer> offers_;  // under the mutex; one at most from each host
  std::jthread thread_;
};

}  // namespace tenure::cache
