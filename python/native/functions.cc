#include "functions.h"

namespace tenure::python {

py::object Function::to_python() && {
  // Never destroyed, since a daemon thread may call it during the exit.
  Function& kept = *new Function(std::move(*this));
  kept.doc_ = kept.signature() + kept.doc_;
  kept.definition_ = {kept.name_, reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(enter)),
                      METH_FASTCALL | METH_KEYWORDS, kept.doc_.c_str()};
  return py::reinterpret_steal<py::object>(
      PyCFunction_NewEx(&kept.definition_, py::capsule(&kept).ptr(), py::str("tenure._native").ptr()));
}

// In the form that help() and inspect read from the start of a docstring.
std::string Function::signature() const {
  std::vector<std::string> parts;
  for (size_t place = 0; place < names_.size(); ++place) {
    if (std::string_view(names_[place]) == kUnnamed) return "";
    if (place == positional_) parts.emplace_back("*");
    parts.emplace_back(names_[place]);
    if (defaults_[place]) parts.back() += "=" + std::string(py::repr(defaults_[place]));
  }
  return fmt::format("{}({})\n--\n\n", name_, fmt::join(parts, ", "));
}

PyObject* Function::enter(PyObject* capsule, PyObject* const* values, Py_ssize_t count, PyObject* keywords) {
  const auto& self = *static_cast<const Function*>(PyCapsule_GetPointer(capsule, nullptr));
  try {
    Values matched;
    FastCall{values, count, keywords}.match(std::min(self.positional_, self.names_.size()), self.names_,
                                            matched);
    for (size_t place = 0; place < self.names_.size(); ++place) {
      if (!matched[place]) matched[place] = self.defaults_[place];
      if (!matched[place])
        throw py::type_error(fmt::format("{}() is missing {}", self.name_, self.names_[place]));
    }
    return self.body_(self, matched).release().ptr();
  } catch (const std::exception&) {
    raise_in_python();
    return nullptr;
  }
}

}  // namespace tenure::python
