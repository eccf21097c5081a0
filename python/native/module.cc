
#include "binding.h"

namespace tenure::python {
namespace {

py::object error_class(const char* name) { return py::module_::import("tenure.errors").attr(name); }

void set_error(const py::object& exception) {
  PyErr_SetObject(py::type::of(exception).ptr(), exception.ptr());
}

void translate(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    set_error(to_exception(error));
  } catch (const py::builtin_exception&) {
    throw;
  } catch (const std::runtime_error& error) {  // such as a cluster.toml that cannot be read
    set_error(error_class("Error")(to_text(error.what())));
  }
}

// Protocols 0 and 1 would otherwise make an instance of pybind11's base class, which aborts the process.
void refuse_pickling(const py::module_& module) {
  const auto refuse = [](py::handle self) {
    throw py::type_error(
        fmt::format("cannot pickle or copy a {}: it belongs to this process", Py_TYPE(self.ptr())->tp_name));
  };
  for (const auto& [name, value] : py::dict(module.attr("__dict__"))) {
    if (PyType_Check(value.ptr())) value.attr("__reduce__") = py::cpp_function(refuse, py::is_method(value));
  }
}

// All of pybind11's functions begin in one dispatcher, which converts their arguments and their exceptions.
PyCFunction dispatcher = nullptr;

template <typename To, typename From>
To function_cast(From function) {
  return reinterpret_cast<To>(reinterpret_cast<void*>(function));
}

PyObject* dispatch_guarded(PyObject* self, PyObject* arguments, PyObject* keywords) {
  const ExitGuard guard;
  return function_cast<PyCFunctionWithKeywords>(dispatcher)(self, arguments, keywords);
}

// Has each function of a module or a class begin with an ExitGuard. pybind11's own call guards begin too
// late, and end too soon.
void guard_functions(py::handle scope) {
  for (const auto& [name, value] : py::dict(scope.attr("__dict__"))) {
    if (PyType_Check(value.ptr())) guard_functions(value);
    const py::handle function = py::detail::get_function(py::getattr(value, "fget", value));
    if (!PyCFunction_Check(function.ptr())) continue;
    PyCFunction& entry = reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml->ml_meth;
    if (entry == dispatcher) entry = function_cast<PyCFunction>(dispatch_guarded);
  }
}

}  // namespace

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

PYBIND11_MODULE(_native, module) {
  module.attr("VERSION") = TENURE_VERSION;
  module.attr("BLOCK_SIZE") = kBlockSize;
  module.attr("DEFAULT_TIMEOUT") = kDefaultSeconds;
  py::register_local_exception_translator(translate);
  bind_claim(module);
  WorkerClass worker = bind_worker(module);
  bind_reserve(module, worker);
  bind_requests(module, worker);
  bind_completions(module);
  bind_cache(module);
  bind_fabric(module);
  refuse_pickling(module);
  dispatcher = PyCFunction_GetFunction(py::cpp_function([] {}).ptr());
  guard_functions(module);
}

}  // namespace tenure::python
