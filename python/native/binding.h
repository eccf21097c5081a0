// What the parts of the module `tenure._native` share.
#pragma once

#include <memory>

#include "arguments.h"
#include "gil.h"
#include "tenure/tenure.h"

namespace tenure::python {

using SharedWorker = std::shared_ptr<Worker>;
using WorkerClass = py::class_<Worker, SharedWorker>;

struct DropWithoutGil {
  void operator()(Claim* claim) const {
    const GilReleased released;
    delete claim;
  }
};

// Python's Claim. It keeps its worker open: `connect().claim()` would otherwise be released at once.
// REQUIRES: it, and the last reference to a worker, are dropped with the GIL held.
struct BoundClaim {
  BoundClaim(SharedWorker owner, Claim held) : worker(std::move(owner)), claim(new Claim(std::move(held))) {}

  SharedWorker worker;
  std::unique_ptr<Claim, DropWithoutGil> claim;
};

// It keeps its worker open, as a claim does.
struct BoundReserve {
  SharedWorker worker;
  Reserve reserve;
};

inline py::arg_v timeout_argument() { return py::arg("timeout") = kDefaultSeconds; }

// An instance of the class in tenure.errors that fits.
py::object to_exception(const Error& error);

void bind_claim(py::module_& module);
WorkerClass bind_worker(py::module_& module);
void bind_reserve(py::module_& module, WorkerClass& worker);
void bind_requests(py::module_& module, WorkerClass& worker);
void bind_completions(py::module_& module);
void bind_cache(py::module_& module);
void bind_fabric(py::module_& module);

}  // namespace tenure::python
