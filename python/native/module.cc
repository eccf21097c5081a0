
#include <unordered_map>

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

// pybind11 links a thread's calls in a list, and aborts unless they end in order. Among greenlets they need
// not, since the program's code may switch inside a call. So the list is empty while a function's body runs.
using Record = py::detail::function_record;
// It is never destroyed, since a daemon thread may call during the exit.
auto& bodies = *new std::unordered_map<const Record*, decltype(Record::impl)>;

py::handle run_unlisted(py::detail::function_call& call) {
  const auto list = py::detail::get_local_internals().loader_life_support_tls_key;
  const absl::Cleanup restore = [list, top = PyThread_tss_get(list)] { PyThread_tss_set(list, top); };
  PyThread_tss_set(list, nullptr);
  return bodies.at(&call.func)(call);
}

// Has each function of a module or a class begin with an ExitGuard, and run unlisted. pybind11's own call
// guards begin too late, and end too soon.
void guard_functions(py::handle scope) {
  for (const auto& [name, value] : py::dict(scope.attr("__dict__"))) {
    if (PyType_Check(value.ptr())) guard_functions(value);
    const py::handle function = py::detail::get_function(py::getattr(value, "fget", value));
    if (!PyCFunction_Check(function.ptr())) continue;
    PyCFunction& entry = reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml->ml_meth;
    if (entry != dispatcher) continue;
    entry = function_cast<PyCFunction>(dispatch_guarded);
    auto* record =
        py::reinterpret_borrow<py::capsule>(PyCFunction_GET_SELF(function.ptr())).get_pointer<Record>();
    for (; record != nullptr; record = record->next)
      bodies[record] = std::exchange(record->impl, run_unlisted);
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
