// The caller's side of an operation. It is answered exactly once, by its deadline at the latest;
// the work behind it goes on until its outcome is known.
#pragma once

#include <absl/functional/any_invocable.h>

#include "core/runtime/errors.h"
#include "core/runtime/runtime.h"

namespace tenure::worker {

template <typename T = std::monostate>
using Done = absl::AnyInvocable<void(Result<T>)>;

Error fenced(FenceCause cause);
Error not_held();
Error worker_closed();
Error interrupted();
Error out_of_memory();
Error timed_out(Status obstacle);
Error error_for(Status status, FenceCause cause);
// Throws std::invalid_argument unless a claim could be of that size.
void check_blocks(BlockCount blocks, std::string_view what);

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
class OpenCall final : public Cancellable, private Runtime::Alarm {
 public:
  explicit OpenCall(Done<T> done) : done_(std::move(done)) {}

  // Unless answered first, it is Unavailable at `deadline`, because of `obstacle` as it then stands.
  void limit(Runtime& runtime, Instant deadline, const Status& obstacle) {
    obstacle_ = &obstacle;
    set(runtime, deadline);
  }

  void cancel() override { answer(interrupted()); }

  bool answered() const { return !done_; }
  void answer(Result<T> result) {
    unset();
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }

 private:
  void ring() override { answer(timed_out(*obstacle_)); }

  Done<T> done_;
  const Status* obstacle_ = nullptr;
};

}  // namespace tenure::worker
