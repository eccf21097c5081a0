// A Python class whose instances hold a T in place. pybind11's own classes allocate twice and enter each
// instance in a map, which costs several times what a take does. T says so with a member kBoxed.
#pragma once

#include <pybind11/pybind11.h>
#include <structmember.h>

#include <array>

namespace tenure::python {

namespace py = pybind11;

template <typename T>
class Boxed {
 public:
  // `path` is as in "tenure._native.Claim", and must last for ever.
  static py::object define(py::module_& module, const char* path, const char* doc) {
    static std::array<PyMemberDef, 2> members{
        {{"__weaklistoffset__", T_PYSSIZET, offsetof(Boxed, weak_references_), READONLY}}};
    std::array<PyType_Slot, 5> slots{{{Py_tp_dealloc, reinterpret_cast<void*>(destroy)},
                                      {Py_tp_new, reinterpret_cast<void*>(refuse_new)},
                                      {Py_tp_members, members.data()},
                                      {Py_tp_doc, const_cast<char*>(doc)}}};
    PyType_Spec spec{path, sizeof(Boxed), 0, Py_TPFLAGS_DEFAULT, slots.data()};
    const py::handle type = PyType_FromSpec(&spec);
    if (!type) throw py::error_already_set();
    type_ = reinterpret_cast<PyTypeObject*>(type.ptr());
    module.attr(type.attr("__name__")) = type;
    return py::reinterpret_borrow<py::object>(type);
  }

  static py::object box(T&& value) {
    Boxed* const self = PyObject_New(Boxed, type_);
    if (self == nullptr) throw py::error_already_set();
    self->weak_references_ = nullptr;
    new (self->value_.data()) T(std::move(value));
    return py::reinterpret_steal<py::object>(&self->head_);
  }

  // Null if it is something else.
  static T* unbox(py::handle object) {
    if (Py_TYPE(object.ptr()) != type_) return nullptr;
    return std::launder(reinterpret_cast<T*>(reinterpret_cast<Boxed*>(object.ptr())->value_.data()));
  }

 private:
  static void destroy(Boxed* self) {
    if (self->weak_references_ != nullptr) PyObject_ClearWeakRefs(&self->head_);
    std::destroy_at(unbox(&self->head_));
    PyObject_Free(self);
    Py_DECREF(type_);
  }

  static PyObject* refuse_new(PyTypeObject* type, PyObject* /*arguments*/, PyObject* /*keywords*/) {
    return PyErr_Format(PyExc_TypeError, "%s has no constructor: a worker makes it", type->tp_name);
  }

  static inline PyTypeObject* type_ = nullptr;
  PyObject head_;
  PyObject* weak_references_;
  alignas(T) std::array<std::byte, sizeof(T)> value_;
};

}  // namespace tenure::python
