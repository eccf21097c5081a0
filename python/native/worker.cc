#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "binding.h"
#include "core/protocol/wire.h"
#include "evict.h"
#include "fast_call.h"
#include "many.h"

namespace tenure::python {
namespace {

using namespace py::literals;

std::filesystem::path agent_socket(const OptionalPath& directory, py::handle head,
                                   const OptionalPath& socket) {
  return tenure::agent_socket(locating(directory, head, socket));
}

struct Closer {
  void operator()(Worker* dropped) {
    {
      const GilReleased released;
      // An exit should not wait for a dead device; the agent cleans up.
      dropped->close(std::chrono::seconds(1));
      delete dropped;
    }
    std::exchange(shared_memory, {});
  }

  std::vector<py::object> shared_memory;  // until the worker is closed
};

SharedWorker connect(const OptionalPath& directory, py::handle head, const std::string& name,
                     const OptionalPath& socket, double timeout, bool cache) {
  ConnectOptions options = locating(directory, head, socket);
  options.name = name;
  options.cache = cache;
  options.timeout = to_timeout(timeout);
  options.interrupted = GilReleased::interrupted;
  return {new Worker(without_gil([&] { return tenure::connect(options); })), Closer()};
}

// The arguments of claim and claim_many.
struct Claiming {
  Claiming(const FastCall& call, const char* first) {
    const auto given = call.match(3, {first, "contiguous", "timeout", "wait", "evict"});
    size = given[0];
    contiguous = FastCall::value_or(given[1], false, "contiguous");
    timeout = to_timeout(FastCall::value_or(given[2], kDefaultSeconds, "timeout"));
    wait = FastCall::value_or(given[3], false, "wait");
    evict = given[4] ? given[4] : Py_None;
  }

  py::handle size;
  bool contiguous;
  Timeout timeout;
  bool wait;
  py::handle evict;
};

py::object claim(const SharedWorker& self, const FastCall& call) {
  const auto [blocks, contiguous, timeout, wait, evict] = Claiming(call, "blocks");
  const ClaimRequest request{blocks ? to_unsigned(blocks, "blocks") : 1, contiguous, wait};
  return to_object(claim_blocks(self, request, timeout, evict));
}

py::object claim_many(const SharedWorker& self, const FastCall& call) {
  const Claiming asked(call, "sizes");
  if (!asked.size) throw py::type_error("claim_many needs its sizes");
  const std::vector<ClaimRequest> requests =
      to_requests(py::reinterpret_borrow<py::iterable>(asked.size), asked.contiguous, asked.wait);
  PythonEvict victims(asked.evict);
  const Evict taking_gil = victims.taking_gil();
  std::vector<Result<Claim>> outcomes =
      without_gil([&] { return self->claim_many(requests, taking_gil, asked.timeout); });
  return to_list(self, outcomes);
}

uint64_t release_many(Worker& self, const py::iterable& claims, double timeout) {
  const HeldClaims held(claims);
  return without_gil([&] { return self.release_many(held.claims, to_timeout(timeout)); });
}

py::list write_many(Worker& self, const py::iterable& items, double timeout) {
  const HeldAccesses held(items, PythonBuffer::to_send);
  const auto writes = held.accesses<const std::byte>();
  return HeldAccesses::to_list(
      without_gil([&] { return self.write_many(writes.items, to_timeout(timeout)); }));
}

py::list read_many(Worker& self, const py::iterable& items, double timeout) {
  const HeldAccesses held(items, PythonBuffer::to_fill);
  const auto reads = held.accesses<std::byte>();
  return HeldAccesses::to_list(without_gil([&] { return self.read_many(reads.items, to_timeout(timeout)); }));
}

py::object accept(const SharedWorker& self, const std::string& tag, double timeout, py::handle blocks) {
  AcceptRequest request = to_accept_request(tag, blocks);
  request.provisional = true;
  // It is made first, since a failure to make it later would lose a hand-over.
  py::object boxed = Boxed<BoundClaim>::box({self});
  Boxed<BoundClaim>::unbox(boxed)->claim = without_gil([&] {
    Claim accepted = self->accept(request, to_timeout(timeout));
    // After an interrupt, the caller gets the signal's exception instead.
    GilReleased::interrupted() ? accepted.put_back() : accepted.keep();
    return accepted;
  });
  return boxed;
}

void store(Worker& self, py::handle address, py::handle data, double timeout, py::handle permit) {
  const uint64_t start = to_unsigned(address, "address");
  const std::optional<Permit> within = to_permit(permit);
  const PythonBuffer buffer = PythonBuffer::to_send(data);
  const Timeout limit = to_timeout(timeout);
  without_gil([&] {
    within ? self.store(*within, start, buffer.bytes(), limit) : self.store(start, buffer.bytes(), limit);
  });
}

void fill(Worker& self, py::handle address, std::span<std::byte> into, double timeout, py::handle permit) {
  const uint64_t start = to_unsigned(address, "address");
  const std::optional<Permit> within = to_permit(permit);
  const Timeout limit = to_timeout(timeout);
  without_gil([&] { within ? self.load(*within, start, into, limit) : self.load(start, into, limit); });
}

py::object load(Worker& self, py::handle address, py::handle size, double timeout, py::handle permit) {
  const NewBytes result(to_unsigned(size, "size"), kMaxAccessBytes);
  fill(self, address, result.bytes(), timeout, permit);
  return result.object();
}

size_t load_into(Worker& self, py::handle address, py::handle into, double timeout, py::handle permit) {
  const PythonBuffer buffer = PythonBuffer::to_fill(into);
  fill(self, address, buffer.bytes(), timeout, permit);
  return buffer.bytes().size();
}

void count(Worker& self, const std::string& name, py::handle amount) {
  const uint64_t number = to_unsigned(amount, "amount");
  without_gil([&] { self.count(name, number); });
}

void share(const SharedWorker& self, py::handle fd, py::handle buffer) {
  py::object shared = share_memory(fd, buffer);
  std::get_deleter<Closer>(self)->shared_memory.push_back(std::move(shared));
}

void close(const SharedWorker& self, double timeout) {
  const std::vector<py::object> shared = std::exchange(std::get_deleter<Closer>(self)->shared_memory, {});
  const Timeout limit = to_timeout(timeout);
  end_release_requests(self);
  without_gil([&] { self->close(limit); });
}

template <auto Getter>
auto get(const Worker& self) {
  return without_gil([&] { return (self.*Getter)(); });
}

}  // namespace

Class bind_worker(Module& module) {
  Class worker(py::class_<Worker, SharedWorker>(module, "Worker",
                                                "A slot on a host. Any number of threads may share it."));
  FastCall::define<claim, SharedWorker>(
      worker, "claim",
      "claim($self, blocks=1, contiguous=False, timeout=10.0, *, wait=False, evict=None)\n--\n\n"
      "Claims 1 to 65,536 blocks, which read as zeros, or raises Refused. With `wait`, it waits for "
      "room. `evict()` gives the claim to give up next for room, or None.");
  FastCall::define<claim_many, SharedWorker>(
      worker, "claim_many",
      "claim_many($self, sizes, contiguous=False, timeout=10.0, *, wait=False, evict=None)\n--\n\n"
      "Makes a claim of each size together. Returns a list with each one's Claim, or its tenure.Error.");
  worker.def_property_readonly("head", get<&Worker::head>)
      .def_property_readonly("slot", get<&Worker::slot>)
      .def_property_readonly("incarnation", get<&Worker::incarnation>,
                             "The host's, on the first device in the pool.")
      .def_property_readonly("incarnations", get<&Worker::incarnations>, "The host's, on each device.")
      .def_property_readonly("pool_blocks", get<&Worker::pool_blocks>)
      .def_property_readonly("pool_hosts", get<&Worker::pool_hosts>)
      .def("release_many", release_many, "claims"_a, timeout_argument(),
           "Releases the claims together, and returns how many this call released. It passes over errors.")
      .def("write_many", write_many, "items"_a, timeout_argument(),
           "Writes each (claim, offset, data) in one round trip. Returns a list with None or each one's "
           "tenure.Error.")
      .def("read_many", read_many, "items"_a, timeout_argument(),
           "Fills each (claim, offset, buffer) in one round trip. Returns a list with None or each one's "
           "tenure.Error.")
      .def("accept", accept, "tag"_a, timeout_argument(), py::kw_only(), "blocks"_a = py::none(),
           "Waits for an extent or a hand-over under that tag, and takes it. Of an extent it takes at most "
           "the "
           "first `blocks`; a hand-over that is larger raises Unavailable, and stays on offer.")
      .def("store", store, "address"_a, "data"_a, timeout_argument(), py::kw_only(), "permit"_a = py::none(),
           "A raw store of up to 8 MiB, to this worker's claims. An address is block * BLOCK_SIZE + offset. "
           "With a `permit`, it is an offset in that block.")
      .def("load", load, "address"_a, "size"_a, timeout_argument(), py::kw_only(), "permit"_a = py::none(),
           "A raw load of up to 8 MiB.")
      .def("load_into", load_into, "address"_a, "buffer"_a, timeout_argument(), py::kw_only(),
           "permit"_a = py::none(), "A raw load that fills the whole buffer. Returns its size in bytes.")
      .def(
          "buffer", [](const Worker& /*self*/, py::handle size) { return new_buffer(size); }, "size"_a,
          "A memoryview of new zeros, which a device on this machine copies to and from directly.")
      .def("share_memory", share, "fd"_a, "buffer"_a,
           "The same for a shared mapping of that file on tmpfs, which cannot be closed before this worker "
           "is.")
      .def("count", count, "name"_a, "amount"_a = 1, "Adds to a count that the agent exports.")
      .def("close", close, timeout_argument(), "Releases every claim, and gives up the slot.")
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](const SharedWorker& self, py::handle /*type*/, py::handle /*error*/,
                          py::handle /*trace*/) { close(self, kDefaultSeconds); })
      .def("__repr__", [](const Worker& self) {
        return without_gil(
            [&] { return fmt::format("<tenure.Worker head={} slot={}>", self.head(), self.slot()); });
      });

  module.def("agent_socket", agent_socket, "directory"_a, "head"_a, "socket"_a,
             "The one that connect() would join.");
  module.def(
      "connect", connect, "directory"_a = py::none(), "head"_a = py::none(), py::kw_only(), "name"_a = "",
      "socket"_a = py::none(), timeout_argument(), "cache"_a = false,
      "Joins a host's agent: the one at `socket`, or that of `head` in the cluster's `directory`, or "
      "this host's own. A `cache` leaves its host's share to the host's other workers when they need it.");
  return worker;
}

}  // namespace tenure::python
