#include "evict.h"

namespace tenure::python {
namespace {

using namespace py::literals;

// A take from what is in hand keeps the GIL, since giving that up would cost more than the take.
py::object try_take(BoundReserve& self, py::handle blocks, py::handle evict) {
  PythonEvict victims(evict);
  std::optional<Claim> taken = self.reserve.try_take(to_unsigned(blocks, "blocks"), victims.holding_gil());
  return taken ? Boxed<BoundClaim>::box({self.worker, std::move(*taken)}) : py::none();
}

py::object take(BoundReserve& self, py::handle blocks, double timeout, py::handle evict) {
  const Timeout limit = to_timeout(timeout);
  if (py::object taken = try_take(self, blocks, evict); !taken.is_none()) return taken;
  return py::cast(claim_blocks(self.worker, {to_unsigned(blocks, "blocks")}, limit, evict));
}

// pybind11's dispatch costs twice what a take does. So a call with at most a size and `evict=` goes straight
// to kQuick, and any other to the method as pybind11 has bound it.
template <py::object (*kQuick)(BoundReserve&, py::handle, py::handle)>
class Shortcut {
 public:
  static void add(py::class_<BoundReserve>& type, const char* name) {
    usual_ = py::object(type.attr(name)).release();
    one_ = py::int_(1).release();
    evict_ = PyUnicode_InternFromString("evict");
    static const auto kDoc = usual_.attr("__doc__").cast<std::string>();
    static PyMethodDef method{name, reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(call)),
                              METH_FASTCALL | METH_KEYWORDS, kDoc.c_str()};
    type.attr(name) = py::reinterpret_steal<py::object>(
        PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
  }

 private:
  static PyObject* call(PyObject* self, PyObject* const* arguments, Py_ssize_t count, PyObject* names) {
    const bool evicts =
        names != nullptr && PyTuple_GET_SIZE(names) == 1 && PyTuple_GET_ITEM(names, 0) == evict_.ptr();
    try {
      if (count > 1 || (names != nullptr && !evicts)) {
        const auto bound = py::reinterpret_steal<py::object>(PyMethod_New(usual_.ptr(), self));
        return bound ? PyObject_Vectorcall(bound.ptr(), arguments, count, names) : nullptr;
      }
      return kQuick(*Boxed<BoundReserve>::unbox(self), count == 1 ? arguments[0] : one_,
                    evicts ? arguments[count] : Py_None)
          .release()
          .ptr();
    } catch (const std::exception&) {
      // Only a function of pybind11's can have the exception translated.
      const py::cpp_function raise([thrown = std::current_exception()] { std::rethrow_exception(thrown); });
      return PyObject_CallNoArgs(raise.ptr());
    }
  }

  static inline py::handle usual_;
  static inline py::handle one_;
  static inline py::handle evict_;
};

py::object take_by_default_timeout(BoundReserve& self, py::handle blocks, py::handle evict) {
  return take(self, blocks, kDefaultSeconds, evict);
}

void close(BoundReserve& self, double timeout) {
  without_gil([&] { self.reserve.close(to_timeout(timeout)); });
}

BoundReserve reserve(const SharedWorker& worker, py::handle blocks, double timeout) {
  const auto most = blocks.is_none() ? std::nullopt : std::optional(to_unsigned(blocks, "blocks"));
  return {worker, without_gil([&] { return worker->reserve(most, to_timeout(timeout)); })};
}

}  // namespace

void bind_reserve(py::module_& module, WorkerClass& worker) {
  auto type = Boxed<BoundReserve>::define(module, "tenure._native.Reserve",
                                          "Blocks held ahead of need. Dropping it releases them.");
  type.def("take", take, "blocks"_a = 1, timeout_argument(), py::kw_only(), evict_argument(),
           "A claim of scattered blocks: with no round trip if they are in hand, and else as `Worker.claim`.")
      .def("try_take", try_take, "blocks"_a = 1, py::kw_only(), evict_argument(),
           "A claim of blocks that are in hand, or None.")
      .def_property_readonly(
          "block_count", [](const BoundReserve& self) { return self.reserve.block_count(); },
          "How many blocks are in hand.")
      .def_property_readonly(
          "_worker", [](const BoundReserve& self) { return self.worker; }, "For tenure.aio.")
      .def("close", close, timeout_argument(), "Releases the blocks in hand. Claims that were taken stay.")
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](BoundReserve& self, const py::args& /*exception*/) {
        leave([&] { close(self, kDefaultSeconds); });
      });
  Shortcut<take_by_default_timeout>::add(type, "take");
  Shortcut<try_take>::add(type, "try_take");

  worker.def("reserve", reserve, "blocks"_a = py::none(), timeout_argument(),
             "Holds blocks ahead of need, and refills in the background. It sizes itself, up to `blocks` if "
             "that is given.");
}

}  // namespace tenure::python
