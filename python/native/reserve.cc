#include "evict.h"
#include "fast_call.h"

namespace tenure::python {
namespace {

using namespace py::literals;

uint64_t to_size(py::handle blocks) { return blocks ? to_unsigned(blocks, "blocks") : 1; }

// A take from what is in hand keeps the GIL, since giving that up would cost more than the take.
py::object take_in_hand(BoundReserve& self, uint64_t blocks, py::handle evict) {
  PythonEvict victims(evict);
  std::optional<Claim> taken = self.reserve.try_take(blocks, victims.holding_gil());
  return taken ? Boxed<BoundClaim>::box({self.worker, std::move(*taken)}) : py::none();
}

py::object try_take(BoundReserve& self, const FastCall& call) {
  const auto [blocks, evict] = call.match(1, {"blocks", "evict"});
  return take_in_hand(self, to_size(blocks), evict ? evict : Py_None);
}

py::object take(BoundReserve& self, const FastCall& call) {
  auto [blocks, timeout, evict] = call.match(2, {"blocks", "timeout", "evict"});
  const uint64_t size = to_size(blocks);
  const Timeout limit = timeout ? to_timeout(from_python<double>(timeout, "timeout")) : kDefaultTimeout;
  if (!evict) evict = Py_None;
  if (py::object taken = take_in_hand(self, size, evict); !taken.is_none()) return taken;
  return to_object(claim_blocks(self.worker, {size}, limit, evict));
}

void close(BoundReserve& self, double timeout) {
  without_gil([&] { self.reserve.close(to_timeout(timeout)); });
}

BoundReserve reserve(const SharedWorker& worker, py::handle blocks, double timeout) {
  const auto most = blocks.is_none() ? std::nullopt : std::optional(to_unsigned(blocks, "blocks"));
  return {worker, without_gil([&] { return worker->reserve(most, to_timeout(timeout)); })};
}

}  // namespace

void bind_reserve(Module& module, Class& worker) {
  auto type = Class(Boxed<BoundReserve>::define(module, "tenure._native.Reserve",
                                                "Blocks held ahead of need. Dropping it releases them."));
  FastCall::define<take, BoundReserve&>(
      type, "take",
      "take($self, blocks=1, timeout=10.0, *, evict=None)\n--\n\n"
      "A claim of scattered blocks: with no round trip if they are in hand, and else as `Worker.claim`.");
  FastCall::define<try_take, BoundReserve&>(type, "try_take",
                                            "try_take($self, blocks=1, *, evict=None)\n--\n\n"
                                            "A claim of blocks that are in hand, or None.");
  type.def_property_readonly(
          "block_count", [](const BoundReserve& self) { return self.reserve.block_count(); },
          "How many blocks are in hand.")
      .def_property_readonly(
          "_worker", [](const BoundReserve& self) { return self.worker; }, "For tenure.aio.")
      .def("close", close, timeout_argument(), "Releases the blocks in hand. Claims that were taken stay.")
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](BoundReserve& self, py::handle /*type*/, py::handle /*error*/,
                          py::handle /*trace*/) { leave([&] { close(self, kDefaultSeconds); }); });

  worker.def("reserve", reserve, "blocks"_a = py::none(), timeout_argument(),
             "Holds blocks ahead of need, and refills in the background. It sizes itself, up to `blocks` if "
             "that is given.");
}

}  // namespace tenure::python
