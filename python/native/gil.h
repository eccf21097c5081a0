// A call that may wait enters the library without the GIL, and the library's own thread never takes the GIL.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <pybind11/pybind11.h>

#include <utility>

namespace tenure::python {

namespace py = pybind11;

class GilReleased {
 public:
  // `raised`, if given, lets interrupted() run signal handlers, and learns whether one of them raised.
  explicit GilReleased(bool* raised = nullptr)
      : thread_(PyEval_SaveThread()), outer_(std::exchange(innermost_, this)), raised_(raised) {}
  GilReleased(const GilReleased&) = delete;
  GilReleased& operator=(const GilReleased&) = delete;
  ~GilReleased() {
    innermost_ = outer_;
    take_gil();
  }

  // Runs the program's own code from inside a call. REQUIRES: this thread has released the GIL for that call.
  template <typename Code>
  static auto with_gil(Code code) {
    // That code may switch to another greenlet, which takes over this stack's addresses.
    GilReleased* const self = std::exchange(innermost_, nullptr);
    self->take_gil();
    const absl::Cleanup release = [self] {
      PyEval_SaveThread();
      innermost_ = self;
    };
    return code();
  }

  // For a call that has been waiting: runs Python's signal handlers. True once one has raised, as on Ctrl-C.
  static bool interrupted() {
    GilReleased* const self = innermost_;
    if (self == nullptr || self->raised_ == nullptr) return false;
    if (*self->raised_) return true;
    *self->raised_ = with_gil(PyErr_CheckSignals) != 0;
    return *self->raised_;
  }

 private:
  void take_gil() { PyEval_RestoreThread(thread_); }

  static inline thread_local GilReleased* innermost_ = nullptr;
  PyThreadState* thread_;
  GilReleased* outer_;
  bool* raised_;
};

// Makes a call into the library. A signal handler's exception takes the place of the call's outcome.
template <typename Call>
auto without_gil(Call call) {
  bool raised = false;
  try {
    const GilReleased released(&raised);
    if constexpr (std::is_void_v<decltype(call())>) {
      call();
      if (!raised) return;
    } else if (auto result = call(); !raised) {
      return result;
    }
  } catch (const std::exception&) {
    if (!raised) throw;
  }
  throw py::error_already_set();
}

}  // namespace tenure::python
