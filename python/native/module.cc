#include "binding.h"

namespace tenure::python {
namespace {

py::object error_class(const char* name) { return py::module_::import("tenure.errors").attr(name); }

void set_error(const py::object& exception) {
  PyErr_SetObject(py::type::of(exception).ptr(), exception.ptr());
}

void translate() {
  try {
    throw;
  } catch (py::error_already_set& error) {
    error.restore();
  } catch (const Error& error) {
    set_error(to_exception(error));
  } catch (const py::builtin_exception& error) {
    error.set_error();
  } catch (const std::runtime_error& error) {  // such as a cluster.toml that cannot be read
    set_error(error_class("Error")(to_text(error.what())));
  } catch (const std::bad_alloc&) {
    PyErr_NoMemory();
  } catch (const std::out_of_range& error) {
    PyErr_SetObject(PyExc_IndexError, to_text(error.what()).ptr());
  } catch (const std::invalid_argument& error) {
    PyErr_SetObject(PyExc_ValueError, to_text(error.what()).ptr());
  } catch (const std::length_error& error) {
    PyErr_SetObject(PyExc_ValueError, to_text(error.what()).ptr());
  } catch (const std::exception& error) {
    PyErr_SetObject(PyExc_RuntimeError, to_text(error.what()).ptr());
  }
}

// Protocols 0 and 1 would otherwise make an instance of pybind11's base class, which aborts the process.
void refuse_pickling(const py::module_& module) {
  const auto refuse = [](py::handle self) -> void {
    throw py::type_error(
        fmt::format("cannot pickle or copy a {}: it belongs to this process", Py_TYPE(self.ptr())->tp_name));
  };
  for (const auto& [name, value] : py::dict(module.attr("__dict__"))) {
    if (PyType_Check(value.ptr())) Class(py::reinterpret_borrow<py::object>(value)).def("__reduce__", refuse);
  }
}

}  // namespace

void raise_in_python() {
  try {
    translate();
  } catch (py::error_already_set& error) {  // making an exception runs Python's code
    error.restore();
  } catch (const std::exception&) {
    PyErr_NoMemory();
  }
}

py::object to_exception(const Error& error) {
  const py::object message = to_text(error.what());
  switch (error.failure()) {
    case Failure::kFenced:
      return error_class("Fenced")(message, Fenced(error).cause());
    case Failure::kNotOwner:
      return error_class("NotOwner")(message);
    case Failure::kUnavailable:
      return error_class("Unavailable")(message, Unavailable(error).reason());
    default:
      return error_class("Refused")(message, Refused(error).reason());
  }
}

PYBIND11_MODULE(_native, native) {
  Module module(native);
  module.attr("VERSION") = TENURE_VERSION;
  module.attr("BLOCK_SIZE") = kBlockSize;
  module.attr("DEFAULT_TIMEOUT") = kDefaultSeconds;
  bind_shared_buffer(module);
  bind_claim(module);
  Class worker = bind_worker(module);
  bind_reserve(module, worker);
  bind_requests(module, worker);
  bind_completions(module);
  bind_cache(module);
  bind_fabric(module);
  refuse_pickling(module);
}

}  // namespace tenure::python
