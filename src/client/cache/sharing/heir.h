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
    Head holder() const { return letter.from.head; }

    size_t device = 0;
    Delivery letter;
    std::vector<Heirloom> values;
    OfferTerms terms;
    ClearEpoch latest_epoch{};
    Instant came_at = Instant::clock::now();
  };
  // What it has of one bequest.
  struct Estate {
    uint32_t bequest = 0;
    Instant began = Instant::max();  // when the holder's clock did, by this host's
    uint64_t evictions_before = 0;
    std::vector<KeyHash> taken;
    std::map<uint64_t, PermitRun> samples;  // of where they lay, by era
  };
  class Intake;

  Estate& estate_for(const Offer& offer);
  Account account_for(Estate& estate, const Lines& lines) const;
  void answer(const Offer& offer, Lines& lines);
  void run(const std::stop_token& stop);

  const std::filesystem::path agent_socket_;
  Worker& worker_;
  const Index& index_;
  Switchboard board_;
  std::map<Head, Estate> estates_;  // for its own thread

  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::deque<Offer> offers_;  // under the mutex; one at most from each host
  std::jthread thread_;
};

}  // namespace tenure::cache
