// A call from Python: its arguments, its result and its exception.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "boxed.h"

namespace tenure::python {

// Sets Python's error. REQUIRES: a std::exception is being handled.
void raise_in_python();

inline double to_seconds(py::handle value, const char* name) {
  const std::string_view type = Py_TYPE(value.ptr())->tp_name;
  const double seconds = PyFloat_AsDouble(value.ptr());
  // A timedelta64 gives its count, whatever its unit.
  if (PyErr_Occurred() == nullptr && type != "numpy.timedelta64") return seconds;
  PyErr_Clear();
  throw py::type_error(fmt::format("{} cannot be {}: it is a real number of seconds", name, type));
}

// What to pass for a parameter of that type. A wrong value is a TypeError that has `name`.
template <typename Parameter>
decltype(auto) from_python(py::handle value, const char* name) {
  using Bare = std::remove_cvref_t<Parameter>;
  using T = std::conditional_t<std::is_same_v<Bare, std::string_view>, std::string, Bare>;
  if constexpr (requires { T::kBoxed; }) {
    if (T* const boxed = Boxed<T>::unbox(value)) return *boxed;
  } else if constexpr (std::is_same_v<T, py::handle>) {
    return py::handle(value);
  } else if constexpr (std::is_base_of_v<py::object, T>) {
    if (py::isinstance<T>(value)) return py::reinterpret_borrow<T>(value);
  } else if constexpr (std::is_same_v<T, double>) {
    return to_seconds(value, name);
  } else if (!value.is_none() || !requires { typename T::element_type; }) {
    constexpr bool kInPlace = std::is_same_v<Parameter, T&> || !std::is_copy_constructible_v<T>;
    try {
      return value.cast<std::conditional_t<kInPlace, T&, T>>();
    } catch (const py::builtin_exception&) {
    }
  }
  throw py::type_error(fmt::format("{} cannot be {}", name, Py_TYPE(value.ptr())->tp_name));
}

template <typename T>
py::object to_object(T value) {
  if constexpr (requires { T::kBoxed; }) {
    return Boxed<T>::box(std::move(value));
  } else if constexpr (std::is_base_of_v<py::object, T>) {
    return value;
  } else {
    py::object object = py::cast(std::move(value));
    if (!object) throw py::error_already_set();
    return object;
  }
}

// The arguments of one call.
struct FastCall {
  // A method that reads its own arguments, since a Function's conversions cost as much as a take does. `doc`
  // must last for ever.
  template <auto kMethod, typename Self>
  static void define(const py::object& type, const char* name, const char* doc) {
    static PyMethodDef method{name,
                              reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(call<kMethod, Self>)),
                              METH_FASTCALL | METH_KEYWORDS, doc};
    type.attr(name) = py::reinterpret_steal<py::object>(
        PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
  }

  // The value of each name, or null. The first `positional` of them need no keyword.
  template <size_t N>
  std::array<py::handle, N> match(size_t positional,
                                  const char* const (&names)[N]) const {  // NOLINT(modernize-avoid-c-arrays)
    std::array<py::handle, N> matched;
    match(positional, names, matched);
    return matched;
  }
  void match(size_t positional, std::span<const char* const> names, std::span<py::handle> matched) const {
    if (std::cmp_greater(count, positional)) {
      throw py::type_error(
          fmt::format("this takes at most {} arguments without a keyword, not {}", positional, count));
    }
    std::copy_n(values, count, matched.begin());
    for (Py_ssize_t index = 0; keywords != nullptr && index < PyTuple_GET_SIZE(keywords); ++index) {
      PyObject* const keyword = PyTuple_GET_ITEM(keywords, index);
      const auto is_keyword = [keyword](const char* name) {
        return PyUnicode_CompareWithASCIIString(keyword, name) == 0;
      };
      const size_t place = std::ranges::find_if(names, is_keyword) - names.begin();
      if (place == names.size() || matched[place]) {
        throw py::type_error(fmt::format("the argument {} is {}", std::string(py::repr(keyword)),
                                         place == names.size() ? "unknown" : "given twice"));
      }
      matched[place] = values[count + index];
    }
  }

  // One of those values.
  template <typename T>
  static T value_or(py::handle value, T otherwise, const char* name) {
    return value ? from_python<T>(value, name) : otherwise;
  }

  PyObject* const* values;
  Py_ssize_t count;    // of those without a keyword, which come first
  PyObject* keywords;  // a tuple, or null

 private:
  template <auto kMethod, typename Self>
  static PyObject* call(PyObject* self, PyObject* const* values, Py_ssize_t count, PyObject* keywords) {
    try {
      return kMethod(from_python<Self>(self, "self"), FastCall{values, count, keywords}).release().ptr();
    } catch (const std::exception&) {
      raise_in_python();
      return nullptr;
    }
  }
};

}  // namespace tenure::python
