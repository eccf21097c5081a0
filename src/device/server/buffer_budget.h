// Lends connections the memory for large requests and replies, within a limit for each account and in all.
//
// A connection has one loan at most, and gives it back before it asks for another, so none holds memory while
// it waits for more. Of those that wait, the account that holds the least goes first.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "core/base/mutex.h"
#include "device/server/limits.h"

namespace tenure::server {

// Safe from any thread. Each loan is for one thread at a time.
class BufferBudget {
  struct Balance;

 public:
  class Loan {
   public:
    // `granted` is called from any thread when a wait ends, and must not call the budget.
    Loan(BufferBudget& budget, Account account, std::function<void()> granted);
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() { replace(0); }

    // Gives back what it holds or waits for, and asks for `bytes`, which must be within the limits.
    void replace(size_t bytes);

    bool waiting() const { return waiting_; }
    bool held() const { return bytes_ > 0 && !waiting_; }
    // Whether another connection waits for memory that this one holds.
    bool wanted() const;
    // Whether a connection that has been stuck for this long must give it up.
    bool forfeit(Duration stuck) const { return stuck >= budget_.stuck_for_ && wanted(); }

   private:
    friend class BufferBudget;
    BufferBudget& budget_;
    Balance& balance_;
    const std::function<void()> granted_;
    size_t bytes_ = 0;
    std::atomic<bool> waiting_ = false;
  };

  // `recall` is called from any thread when loans begin to be wanted(), and must not call the budget.
  BufferBudget(const Limits& limits, std::function<void()> recall)
      : most_each_(limits.buffer_bytes_each),
        most_(limits.buffer_bytes),
        review_interval_(limits.review_interval),
        stuck_for_(limits.stuck_for),
        recall_(std::move(recall)) {}

  size_t lent() const;
  Duration review_interval() const { return review_interval_; }

 private:
  // Changed only under the budget's lock.
  struct Balance {
    size_t lent = 0;
    uint64_t last_grant = 0;
    std::atomic<unsigned> waiters = 0;
  };

  Balance& balance_of(Account account);
  void grant(const Loan* asker) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t most_each_;
  const size_t most_;
  const Duration review_interval_;
  const Duration stuck_for_;
  const std::function<void()> recall_;
  std::atomic<bool> exhausted_ = false;  // a loan waits that its own account has room for
  mutable Mutex mutex_;
  std::map<Account, Balance> balances_ ABSL_GUARDED_BY(mutex_);
  std::vector<Loan*> waiters_ ABSL_GUARDED_BY(mutex_);  // oldest first
  size_t lent_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t grants_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenure::server
