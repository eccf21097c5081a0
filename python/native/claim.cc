#include <pybind11/stl.h>

#include "binding.h"

namespace tenure::python {
namespace {

using namespace py::literals;
using namespace std::chrono_literals;

void write(BoundClaim& self, py::handle offset, py::handle data, double timeout) {
  const uint64_t start = to_unsigned(offset, "offset");
  const Buffers buffers(data, PythonBuffer::to_send);
  without_gil([&] { self.claim.write(start, buffers.parts<const std::byte>(), to_timeout(timeout)); });
}

void fill(BoundClaim& self, py::handle offset, const auto& into, double timeout) {
  const uint64_t start = to_unsigned(offset, "offset");
  without_gil([&] { self.claim.read(start, into, to_timeout(timeout)); });
}

py::object read(BoundClaim& self, py::handle offset, py::handle size, double timeout) {
  const NewBytes result(to_unsigned(size, "size"), self.claim.size());
  fill(self, offset, result.bytes(), timeout);
  return result.object();
}

size_t read_into(BoundClaim& self, py::handle offset, py::handle into, double timeout) {
  const Buffers buffers(into, PythonBuffer::to_fill);
  fill(self, offset, buffers.parts<std::byte>(), timeout);
  return buffers.size();
}

bool release(BoundClaim& self, double timeout) {
  return without_gil([&] { return self.claim.release(to_timeout(timeout)); });
}

uint64_t release_blocks(BoundClaim& self, const py::iterable& numbers, double timeout) {
  const std::vector<uint64_t> blocks = to_blocks(self.claim, numbers);
  return without_gil([&] { return self.claim.release_blocks(blocks, to_timeout(timeout)); });
}

void give(BoundClaim& self, py::handle head, const std::string& tag, double timeout, double lifetime) {
  const auto receiver = to_unsigned<unsigned>(head, "head");
  without_gil([&] { self.claim.give(receiver, tag, to_timeout(timeout), to_timeout(lifetime, "lifetime")); });
}

py::object permit(const BoundClaim& self, py::handle index) {
  const auto [block, word, era] = self.claim.permit(to_unsigned(index, "index"));
  return py::module_::import("tenure.permit").attr("Permit")(block, word, era);
}

}  // namespace

py::object to_claim(py::object object, const char* rule) {
  if (Boxed<BoundClaim>::unbox(object) != nullptr) return object;
  py::object inner = py::getattr(object, "blocking", py::none());
  if (Boxed<BoundClaim>::unbox(inner) != nullptr) return inner;
  throw py::type_error(fmt::format("{}, not {}", rule, Py_TYPE(object.ptr())->tp_name));
}

void bind_claim(Module& module) {
  Class(Boxed<BoundClaim>::define(module, "tenure._native.Claim",
                                  "Blocks that a worker holds. Dropping a claim releases it."))
      .def_property_readonly("id", [](const BoundClaim& self) { return self.claim.id(); })
      .def_property_readonly(
          "blocks", [](const BoundClaim& self) { return without_gil([&] { return self.claim.blocks(); }); },
          "Pool-wide block numbers, in the order that offsets run through them.")
      .def_property_readonly(
          "held_blocks",
          [](const BoundClaim& self) { return without_gil([&] { return self.claim.held_blocks(); }); },
          "`blocks`, without those that release_blocks has taken, here or at a giver.")
      .def_property_readonly(
          "size", [](const BoundClaim& self) { return self.claim.size(); }, "In bytes.")
      .def_property_readonly(
          "late", [](const BoundClaim& self) { return self.claim.late(); },
          "Whether its device is overdue. Evicting it then gives no usable block.")
      .def("permit", permit, "index"_a = 0,
           "Lets any worker of this host reach `blocks[index]`, for as long as the claim holds it.")
      .def("write", write, "offset"_a, "data"_a, timeout_argument(),
           "Stores any contiguous buffer, or a list of them end to end.")
      .def("read", read, "offset"_a, "size"_a, timeout_argument(), "Returns `size` bytes.")
      .def("read_into", read_into, "offset"_a, "buffer"_a, timeout_argument(),
           "Fills the whole buffer, or each of a list in turn, and returns the size in bytes.")
      .def("release", release, timeout_argument(),
           "True if this call released it; False if it was released or given before, or fenced.")
      .def("release_blocks", release_blocks, "blocks"_a, timeout_argument(),
           "Releases those of `blocks` that it holds, and returns how many. The others keep their offsets.")
      .def("give", give, "head"_a, "tag"_a, timeout_argument(), py::kw_only(),
           "lifetime"_a = kDefaultOfferLifetime / 1.0s,
           "Offers the blocks, with their contents, to a worker of `head` that accepts `tag` within "
           "`lifetime` "
           "seconds. If that is refused, the claim stays with the caller.")
      .def(
          "_put_back", [](BoundClaim& self) { without_gil([&] { self.claim.put_back(); }); },
          "For tenure.aio: undoes an accept that was cancelled too late.")
      .def(
          "_keep", [](BoundClaim& self) { without_gil([&] { self.claim.keep(); }); },
          "For tenure.aio: the awaiting code has this claim from an accept.")
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](BoundClaim& self, py::handle /*type*/, py::handle /*error*/,
                          py::handle /*trace*/) { leave([&] { release(self, kDefaultSeconds); }); })
      .def("__repr__", [](const BoundClaim& self) {
        return fmt::format("<tenure.Claim id={} blocks={}>", self.claim.id(), self.claim.block_count());
      });
}

}  // namespace tenure::python
