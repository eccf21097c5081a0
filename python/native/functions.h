// Makes Python's functions and methods of C++'s. pybind11 converts the values, but does not dispatch the
// calls: it aborts unless a thread's calls end in order, which among greenlets they need not.
#pragma once

#include <functional>

#include "fast_call.h"

namespace tenure::python {

class Function {
 public:
  static constexpr size_t kMostParameters = 12;

  // `notes` are as pybind11's: each parameter's py::arg, with its default; py::kw_only; and the docstring.
  // Without any py::arg, the parameters take no keywords.
  template <typename Body, typename... Notes>
  Function(const char* name, bool is_method, Body body, const Notes&... notes) : name_(name) {
    if (is_method) note(py::arg("self"));
    (note(notes), ...);
    take_body(std::move(body));
  }

  py::object to_python() &&;

 private:
  using Values = std::array<py::handle, kMostParameters>;

  void note(const py::arg& parameter) { names_.push_back(parameter.name); }
  void note(const py::arg_v& parameter) {
    defaults_.at(names_.size()) = parameter.value.inc_ref();
    names_.push_back(parameter.name);
  }
  void note(py::kw_only /*mark*/) { positional_ = names_.size(); }
  void note(const char* doc) { doc_ = doc; }

  template <typename Body>
  void take_body(Body body) {
    take_body(std::function(std::move(body)));
  }
  template <typename Result, typename T, typename... Parameters>
  void take_body(Result (T::*member)(Parameters...)) {
    take_body(std::function<Result(T&, Parameters...)>(member));
  }
  template <typename Result, typename T, typename... Parameters>
  void take_body(Result (T::*member)(Parameters...) const) {
    take_body(std::function<Result(const T&, Parameters...)>(member));
  }
  template <typename Result, typename... Parameters>
  void take_body(std::function<Result(Parameters...)> body) {
    static_assert(sizeof...(Parameters) <= kMostParameters);
    names_.resize(sizeof...(Parameters), kUnnamed);
    body_ = [body](const Function& self, const Values& values) {
      return self.call_with(body, values, std::index_sequence_for<Parameters...>());
    };
  }

  template <typename Result, typename... Parameters, size_t... kPlaces>
  py::object call_with(const std::function<Result(Parameters...)>& body,
                       [[maybe_unused]] const Values& values,
                       std::index_sequence<kPlaces...> /*places*/) const {
    const auto call = [&] { return body(from_python<Parameters>(values[kPlaces], names_[kPlaces])...); };
    if constexpr (std::is_void_v<Result>) {
      call();
      return py::none();
    } else {
      return to_object(call());
    }
  }

  static PyObject* enter(PyObject* capsule, PyObject* const* values, Py_ssize_t count, PyObject* keywords);
  std::string signature() const;

  static constexpr const char* kUnnamed = "an argument";

  const char* name_;
  std::vector<const char*> names_;
  Values defaults_;  // kept for ever, as the function is
  size_t positional_ = kMostParameters;
  std::string doc_;
  std::function<py::object(const Function&, const Values&)> body_;
  PyMethodDef definition_{};
};

class Module : public py::module_ {
 public:
  explicit Module(const py::module_& module) : py::module_(module) {}

  template <typename Body, typename... Notes>
  void def(const char* name, Body body, const Notes&... notes) {
    attr(name) = Function(name, false, std::move(body), notes...).to_python();
  }
};

// Gives methods to a py::class_, or to a Boxed one.
class Class : public py::object {
 public:
  explicit Class(py::object type) : py::object(std::move(type)) {}

  template <typename Body, typename... Notes>
  Class& def(const char* name, Body body, const Notes&... notes) {
    const py::object function = Function(name, true, std::move(body), notes...).to_python();
    attr(name) = py::reinterpret_steal<py::object>(PyInstanceMethod_New(function.ptr()));
    return *this;
  }

  template <typename Body>
  Class& def_property_readonly(const char* name, Body body, const char* doc = "") {
    const py::object getter = Function(name, true, std::move(body), doc).to_python();
    attr(name) = py::module_::import("builtins").attr("property")(getter);
    return *this;
  }

  template <typename T, typename Field>
  Class& def_readonly(const char* name, Field T::*field, const char* doc) {
    return def_property_readonly(
        name, [field](const T& self) { return self.*field; }, doc);
  }

  // `make` returns the instance's holder.
  template <typename Holder, typename... Parameters, typename... Notes>
  Class& def_new(Holder (*make)(Parameters...), const Notes&... notes) {
    const auto body = [make](py::handle /*type*/, Parameters... values) {
      return make(std::forward<Parameters>(values)...);
    };
    attr("__new__") = Function("__new__", true, body, notes...).to_python();
    attr("__init__") = py::module_::import("builtins").attr("object").attr("__init__");
    return *this;
  }
};

}  // namespace tenure::python
