// Methods that Python calls directly. pybind11's dispatch costs more than a take does.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "boxed.h"
#include "exit_guard.h"

namespace tenure::python {

// The arguments of one call.
struct FastCall {
  // `doc` must last for ever.
  template <auto kMethod, typename T, typename... Holder>
  static void define(py::class_<T, Holder...>& type, const char* name, const char* doc) {
    static PyMethodDef method{
        name, reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(call<kMethod, T, Holder...>)),
        METH_FASTCALL | METH_KEYWORDS, doc};
    type.attr(name) = py::reinterpret_steal<py::object>(
        PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
  }

  // The value of each name, or null. The first `positional` of them need no keyword.
  template <size_t N>
  std::array<py::handle, N> match(Py_ssize_t positional,
                                  const char* const (&names)[N]) const {  // NOLINT(modernize-avoid-c-arrays)
    if (count > positional) {
      throw py::type_error(
          fmt::format("this takes at most {} arguments without a keyword, not {}", positional, count));
    }
    std::array<py::handle, N> matched;
    std::copy_n(values, count, matched.begin());
    for (Py_ssize_t index = 0; keywords != nullptr && index < PyTuple_GET_SIZE(keywords); ++index) {
      PyObject* const keyword = PyTuple_GET_ITEM(keywords, index);
      const auto is_keyword = [keyword](const char* name) {
        return PyUnicode_CompareWithASCIIString(keyword, name) == 0;
      };
      const size_t place = std::ranges::find_if(names, is_keyword) - names;
      if (place == N || matched[place]) {
        throw py::type_error(fmt::format("the argument {} is {}", std::string(py::repr(keyword)),
                                         place == N ? "unknown" : "given twice"));
      }
      matched[place] = values[count + index];
    }
    return matched;
  }

  // One of those values.
  template <typename T>
  static T value_or(py::handle value, T otherwise, const char* name) {
    try {
      return value ? value.cast<T>() : otherwise;
    } catch (const py::cast_error&) {
      throw py::type_error(fmt::format("{} cannot be {}", name, Py_TYPE(value.ptr())->tp_name));
    }
  }

  PyObject* const* values;
  Py_ssize_t count;    // of those without a keyword, which come first
  PyObject* keywords;  // a tuple, or null

 private:
  // `self` is Boxed, unless it has a holder.
  template <auto kMethod, typename T, typename... Holder>
  static PyObject* call(PyObject* self, PyObject* const* values, Py_ssize_t count, PyObject* keywords) {
    const ExitGuard guard;
    try {
      const FastCall arguments{values, count, keywords};
      if constexpr (sizeof...(Holder) == 0) {
        return kMethod(*Boxed<T>::unbox(self), arguments).release().ptr();
      } else {
        return kMethod(py::handle(self).cast<Holder...>(), arguments).release().ptr();
      }
    } catch (const std::exception&) {
      // Only a function of pybind11's can have the exception translated.
      const py::cpp_function raise([thrown = std::current_exception()] { std::rethrow_exception(thrown); });
      return PyObject_CallNoArgs(raise.ptr());
    }
  }
};

}  // namespace tenure::python
