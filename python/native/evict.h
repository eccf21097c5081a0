// A Python program's `evict` as the library's, for the length of one call.
#pragma once

#include "binding.h"

namespace tenure::python {

// Needs the GIL to be made and to die.
class PythonEvict {
 public:
  explicit PythonEvict(py::handle callable) : callable_(py::reinterpret_borrow<py::object>(callable)) {
    if (!callable.is_none() && PyCallable_Check(callable.ptr()) == 0) {
      throw py::type_error(fmt::format("evict must be a function, not {}", Py_TYPE(callable.ptr())->tp_name));
    }
  }

  // For a call that keeps the GIL, and for one that has given it up. Both are empty if the program gave None.
  Evict holding_gil() {
    return callable_.is_none() ? Evict() : [this] { return next(); };
  }
  Evict taking_gil() {
    return callable_.is_none() ? Evict()
                               : [this] { return GilReleased::with_gil([this] { return next(); }); };
  }

 private:
  Victim next() {
    if (PyErr_Occurred() != nullptr) return std::nullopt;  // a signal's handler has raised
    victim_ = py::reinterpret_steal<py::object>(PyObject_CallNoArgs(callable_.ptr()));
    if (!victim_) throw py::error_already_set();
    if (victim_.is_none()) return std::nullopt;
    victim_ = to_claim(std::move(victim_), "evict must return a Claim or None");
    Claim& claim = Boxed<BoundClaim>::unbox(victim_)->claim;
    if (victim_.ref_count() > 1) return &claim;
    // A borrowed claim is dropped twice, which is needless when the program has kept no reference.
    Claim owned = std::move(claim);
    victim_ = py::object();
    return owned;
  }

  py::object callable_;
  py::object victim_;  // the latest, which the library borrows
};

inline py::arg_v evict_argument() { return py::arg("evict") = py::none(); }

inline BoundClaim claim_blocks(const SharedWorker& worker, ClaimRequest request, Timeout timeout,
                               py::handle evict) {
  PythonEvict victims(evict);
  const Evict taking_gil = victims.taking_gil();
  return {worker, without_gil([&] { return worker->claim(request, taking_gil, timeout); })};
}

}  // namespace tenure::python
