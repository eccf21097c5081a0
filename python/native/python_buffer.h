// The memory of a Python object: one with the buffer protocol, or a CPU tensor by way of DLPack.
#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <span>

namespace tenure::python {

namespace py = pybind11;

// It keeps that memory alive, and needs the GIL to die.
class PythonBuffer {
 public:
  static PythonBuffer to_send(py::handle object) { return PythonBuffer(object); }
  static PythonBuffer to_fill(py::handle object);

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  struct Release {
    void operator()(Py_buffer* view) const;
  };

  explicit PythonBuffer(py::handle object);
  void open_buffer(py::handle object);
  void open_tensor(py::handle object);

  std::unique_ptr<Py_buffer, Release> view_;  // on the heap, because a Py_buffer may point into itself
  py::object capsule_;                        // of a tensor. It is never consumed, so it frees its own export
  std::span<std::byte> bytes_;
  bool read_only_ = false;
};

}  // namespace tenure::python
