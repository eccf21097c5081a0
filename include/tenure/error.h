// How calls fail. Blocking calls throw these; asynchronous calls deliver them in a Result.
// A bad argument is std::invalid_argument, thrown at once by either kind.
#pragma once

#include <stdexcept>
#include <string>
#include <utility>
#include <variant>

namespace tenure {

enum class Failure {
  kFull,        // Refused: too few blocks are free, or the worker is at its share
  kFragmented,  // Refused: enough are free, but not side by side or not on one device
  kQuota,       // Refused: the host is at its limit, or a give's receiver has a full inbox
  kFenced,
  kNotOwner,
  kUnavailable,
};

class Error : public std::runtime_error {
 public:
  Error(Failure failure, std::string message, std::string detail = {})
      : std::runtime_error(""), failure_(failure), message_(std::move(message)), detail_(std::move(detail)) {}

  const char* what() const noexcept override { return message_.c_str(); }
  Failure failure() const { return failure_; }
  // Throws the subclass that fits failure().
  [[noreturn]] void raise() const;

 protected:
  const std::string& detail() const { return detail_; }

 private:
  Failure failure_;
  std::string message_;  // copies would share the base's, in a way that ThreadSanitizer takes for a race
  std::string detail_;
};

// The claim was not granted, and nothing changed, except that what `evict` gave up stays given up.
class Refused : public Error {
 public:
  explicit Refused(const Error& error) : Error(error) {}
  const std::string& reason() const {
    return detail();
  }  // "full", "fragmented", "quota", or a give's "inbox"
};

// The claim is lost for good. The worker's next claim rejoins by itself.
class Fenced : public Error {
 public:
  explicit Fenced(const Error& error) : Error(error) {}
  const std::string& cause() const { return detail(); }  // "silence", "ban", "device-lost", ...
};

// The access touched a block that this host does not hold, or a claim that was released.
class NotOwner : public Error {
 public:
  explicit NotOwner(const Error& error) : Error(error) {}
};

// No answer in time, or no memory for a store. A claim holds nothing, a release goes on in the background,
// and a write may land in part, even after its call has ended: but before this worker's later accesses,
// and before its claim is released or given.
class Unavailable : public Error {
 public:
  explicit Unavailable(const Error& error) : Error(error) {}
  // "memory" if the device had none for a store, of which no more will then land. "busy" if a read or write
  // was refused, with nothing sent, because it would have missed its timeout. Otherwise empty.
  const std::string& reason() const { return detail(); }
};

inline void Error::raise() const {
  switch (failure_) {
    case Failure::kFenced:
      throw Fenced(*this);
    case Failure::kNotOwner:
      throw NotOwner(*this);
    case Failure::kUnavailable:
      throw Unavailable(*this);
    default:
      throw Refused(*this);
  }
}

template <typename T = std::monostate>
class Result {
 public:
  Result(T value) : state_(std::move(value)) {}      // NOLINT(google-explicit-constructor)
  Result(Error error) : state_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return state_.index() == 0; }
  const Error& error() const { return std::get<1>(state_); }  // REQUIRES: !ok()
  // Throws the error, if there is one.
  T& value() {
    if (!ok()) error().raise();
    return std::get<0>(state_);
  }

 private:
  std::variant<T, Error> state_;
};

}  // namespace tenure
