#include "binding.h"
#include "python_buffer.h"

namespace tenure::python {
namespace {

using namespace py::literals;

// It exports its bytes, so that it lasts as long as any view of them.
struct BoundBuffer {
  ~BoundBuffer() {
    const GilReleased released;  // unmapping gigabytes takes a while
    shared = {};
  }

  std::optional<PythonBuffer> mapping;  // the caller's, which cannot be closed meanwhile
  SharedBuffer shared;
};

py::object view_of(std::unique_ptr<BoundBuffer> bound) { return py::memoryview(py::cast(std::move(bound))); }

// What the arrays and views in between are made from. They need not keep it from being closed.
py::object source_of(py::handle buffer) {
  constexpr int kMostSteps = 32;
  auto source = py::reinterpret_borrow<py::object>(buffer);
  for (int step = 0; step < kMostSteps; ++step) {
    py::object next = py::getattr(source, PyMemoryView_Check(source.ptr()) ? "obj" : "base", py::none());
    if (next.is_none()) break;
    source = std::move(next);
  }
  return source;
}

}  // namespace

py::object new_buffer(py::handle size) {
  const auto bytes = to_unsigned<size_t>(size, "size");
  auto bound = std::make_unique<BoundBuffer>();
  bound->shared = without_gil([&] { return SharedBuffer::make(bytes); });
  return view_of(std::move(bound));
}

py::object share_memory(py::handle fd, py::handle buffer) {
  const int file = PyObject_AsFileDescriptor(fd.ptr());
  if (file < 0) throw py::error_already_set();
  auto bound = std::make_unique<BoundBuffer>();
  const PythonBuffer given = PythonBuffer::to_fill(buffer);
  const py::object source = source_of(buffer);
  if (py::isinstance(source, py::module_::import("mmap").attr("mmap")))
    bound->mapping.emplace(PythonBuffer::to_fill(source));
  bound->shared = without_gil([&] { return SharedBuffer::of_file(file, given.bytes()); });
  // Any other memory could be unmapped unseen, and whatever next lay there would be taken for it.
  if (!bound->mapping) return py::memoryview(py::bytes());
  return view_of(std::move(bound));
}

void bind_shared_buffer(Module& module) {
  py::class_<BoundBuffer>(module, "SharedBuffer", py::buffer_protocol())
      .def_buffer([](const BoundBuffer& self) {
        return py::buffer_info(reinterpret_cast<uint8_t*>(self.shared.data()), std::ssize(self.shared));
      });
  module.def("new_buffer", new_buffer, "size"_a);
  module.def("share_memory", share_memory, "fd"_a, "buffer"_a,
             "It is shared for as long as the result lives.");
}

}  // namespace tenure::python
