// Claims that wait, oldest first. Answered ones are dropped in passing, so a long outage takes no more memory
// than the claims that are still open.
#pragma once

#include <deque>
#include <memory>
#include <utility>

namespace tenure::worker {

template <typename Claiming>
class Backlog {
 public:
  using Queue = std::deque<std::shared_ptr<Claiming>>;

  void push(std::shared_ptr<Claiming> claiming) {
    // One patient claim at the front must not keep all that came after it.
    if (any_open() && queue_.size() > 2 * open_at_last_count_ + kSlack) {
      std::erase_if(queue_, is_answered);
      open_at_last_count_ = queue_.size();
    }
    queue_.push_back(std::move(claiming));
  }

  bool any_open() {
    while (!queue_.empty() && is_answered(queue_.front())) queue_.pop_front();
    return !queue_.empty();
  }

  Queue take() { return std::exchange(queue_, {}); }

 private:
  static constexpr size_t kSlack = 1024;
  static bool is_answered(const std::shared_ptr<Claiming>& claiming) { return claiming->call.answered(); }

  Queue queue_;
  size_t open_at_last_count_ = 0;
};

}  // namespace tenure::worker
