// Makes one call of several that begin together. It is answered when the last of them is.
#pragma once

#include <algorithm>

#include "client/worker/call.h"

namespace tenure::worker {

template <typename T>
class AllOf final : public Cancellable {
 public:
  // `begin(index, done)` starts each, and must not throw. Beginning very many takes time, so those that are
  // left at `deadline` time out instead.
  template <typename Begin>
  static Cancel start(Runtime& runtime, Instant deadline, size_t count, Done<std::vector<Result<T>>> done,
                      Begin begin) {
    const auto all = std::make_shared<AllOf>();
    all->self_ = all;
    all->done_ = std::move(done);
    all->outcomes_.assign(count, T());
    all->unanswered_ = count + 1;  // one more, until all have begun
    all->calls_.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      if (index % kPerClockRead == kPerClockRead - 1 && runtime.now() > deadline) {
        std::ranges::fill(std::span(all->outcomes_).subspan(index),
                          unavailable("timed out before this part of the batch could begin"));
        all->unanswered_ -= count - index;
        break;
      }
      all->calls_.push_back(begin(index, [self = all.get(), index](Result<T> outcome) {
        self->outcomes_[index] = std::move(outcome);
        self->count_answer();
      }));
    }
    all->count_answer();
    return all;
  }

  void cancel() override {
    for (const Cancel& each : calls_) {
      if (const auto call = each.lock()) call->cancel();
    }
  }

 private:
  static constexpr size_t kPerClockRead = 256;

  void count_answer() {
    if (--unanswered_ > 0) return;
    const std::shared_ptr<AllOf> last = std::move(self_);
    done_(std::move(outcomes_));
  }

  Done<std::vector<Result<T>>> done_;
  std::vector<Result<T>> outcomes_;
  std::vector<Cancel> calls_;
  size_t unanswered_ = 0;
  std::shared_ptr<AllOf> self_;
};

}  // namespace tenure::worker
