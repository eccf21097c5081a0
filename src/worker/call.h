// The caller's side of an operation. It is answered exactly once, by its deadline at the latest;
// the work behind it goes on until its outcome is known.
#pragma once

#include <absl/functional/any_invocable.h>

#include "runtime/runtime.h"
#include "tenure/error.h"

namespace tenure::worker {

template <typename T = std::monostate>
using Done = absl::AnyInvocable<void(Result<T>)>;

Error refused(Failure failure, BlockCount blocks);
Error fenced(FenceCause cause);
Error unavailable(std::string_view why);
Error not_held();
Error worker_closed();
Error interrupted();
Error error_for(Status status, FenceCause cause);

// Throws std::invalid_argument if it is negative.
Duration checked_timeout(Duration timeout);

class Cancellable {
 public:
  virtual ~Cancellable() = default;
  // Ends the call now, as its deadline would.
  virtual void cancel() = 0;
};
using Cancel = std::weak_ptr<Cancellable>;

// For a call that ends before it begins.
template <typename T>
Cancel fail(Done<T>& done, Error error) {
  done(std::move(error));
  return {};
}

template <typename T = std::monostate>
class Call final : public Cancellable {
 public:
  explicit Call(Done<T> done) : done_(std::move(done)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  // Unless answered first, it is Unavailable at `deadline`, because of `obstacle` as it then stands.
  void limit(Runtime& runtime, Instant deadline, const Status& obstacle) {
    deadline_ = runtime.at(deadline, [this, &obstacle] {
      answer(unavailable(std::string("timed out: ").append(explain(obstacle))));
    });
  }

  void cancel() override { answer(interrupted()); }

  bool answered() const { return !done_; }
  void answer(Result<T> result) {
    deadline_ = {};
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }

 private:
  Done<T> done_;
  Runtime::Timer deadline_;
};

}  // namespace tenure::worker
