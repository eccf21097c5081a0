#include "device/server/buffer_budget.h"

#include <algorithm>

namespace tenure::server {

BufferBudget::Loan::Loan(BufferBudget& budget, Account account, std::function<void()> granted)
    : budget_(budget), balance_(budget.balance_of(account)), granted_(std::move(granted)) {}

void BufferBudget::Loan::replace(size_t bytes) {
  if (bytes_ == 0 && bytes == 0) return;
  const MutexLock lock(budget_.mutex_);
  if (waiting_) {
    std::erase(budget_.waiters_, this);
    --balance_.waiters;
  } else {
    balance_.lent -= bytes_;
    budget_.lent_ -= bytes_;
  }
  bytes_ = bytes;
  waiting_ = bytes > 0;
  if (waiting_) {
    budget_.waiters_.push_back(this);
    ++balance_.waiters;
  }
  budget_.grant(this);
}

bool BufferBudget::Loan::wanted() const { return held() && (budget_.exhausted_ || balance_.waiters > 0); }

size_t BufferBudget::lent() const {
  const MutexLock lock(mutex_);
  return lent_;
}

BufferBudget::Balance& BufferBudget::balance_of(Account account) {
  const MutexLock lock(mutex_);
  return balances_[account];
}

// Within an account the oldest goes first, and nobody passes the loan whose turn it is. Otherwise small loans
// could keep a large one waiting for ever.
void BufferBudget::grant(const Loan* asker) {
  const auto rank = [](const Loan* loan) {
    return std::pair(loan->balance_.lent, loan->balance_.last_grant);
  };
  std::vector<Loan*> candidates = waiters_;
  while (!candidates.empty()) {
    Loan* loan = *std::ranges::min_element(candidates, {}, rank);
    Balance& balance = loan->balance_;
    if (balance.lent + loan->bytes_ > most_each_) {
      std::erase_if(candidates, [&](const Loan* other) { return &other->balance_ == &balance; });
      continue;
    }
    if (lent_ + loan->bytes_ > most_) break;
    std::erase(candidates, loan);
    std::erase(waiters_, loan);
    lent_ += loan->bytes_;
    balance.lent += loan->bytes_;
    balance.last_grant = ++grants_;
    --balance.waiters;
    loan->waiting_ = false;
    if (loan != asker) loan->granted_();
  }
  const bool was_exhausted = exhausted_.exchange(!candidates.empty());
  if ((exhausted_ && !was_exhausted) || (asker->waiting_ && asker->balance_.waiters == 1)) recall_();
}

}  // namespace tenure::server
