#include "binding.h"

namespace tenure::python {
namespace {

using namespace py::literals;

// A take from what is in hand keeps the GIL, since giving that up would cost more than the take. It waits
// only for the library's lock, whose holder never needs the GIL.
py::object try_take(BoundReserve& self, py::handle blocks) {
  std::optional<Claim> taken = self.reserve.try_take(to_unsigned(blocks, "blocks"));
  return taken ? py::cast(BoundClaim(self.worker, std::move(*taken))) : py::none();
}

BoundClaim take(BoundReserve& self, py::handle blocks, double timeout) {
  const uint64_t count = to_unsigned(blocks, "blocks");
  const Timeout limit = to_timeout(timeout);
  if (std::optional<Claim> taken = self.reserve.try_take(count)) return {self.worker, std::move(*taken)};
  return {self.worker, without_gil([&] { return self.reserve.take(count, limit); })};
}

void close(BoundReserve& self, double timeout) {
  without_gil([&] { self.reserve.close(to_timeout(timeout)); });
}

BoundReserve reserve(const SharedWorker& worker, py::handle blocks, double timeout) {
  const uint64_t most = to_unsigned(blocks, "blocks");
  return {worker, without_gil([&] { return worker->reserve(most, to_timeout(timeout)); })};
}

}  // namespace

void bind_reserve(py::module_& module, WorkerClass& worker) {
  py::class_<BoundReserve>(module, "Reserve", "Blocks held ahead of need. Dropping it releases them.")
      .def("take", take, "blocks"_a = 1, timeout_argument(),
           "A claim of scattered blocks: with no round trip if they are in hand, and else as `Worker.claim`.")
      .def("try_take", try_take, "blocks"_a = 1, "A claim of blocks that are in hand, or None.")
      .def_property_readonly(
          "block_count", [](const BoundReserve& self) { return self.reserve.block_count(); },
          "How many blocks are in hand.")
      .def("close", close, timeout_argument(), "Releases the blocks in hand. Claims that were taken stay.")
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__",
           [](BoundReserve& self, const py::args& /*exception*/) { close(self, kDefaultSeconds); });

  worker.def("reserve", reserve, "blocks"_a, timeout_argument(),
             "Holds up to `blocks` ahead of need, and refills in the background.");
}

}  // namespace tenure::python
