// Asynchronous calls for an event loop. Callbacks only queue their outcomes and ring a descriptor; Python
// objects are made later, by drain(), on the loop's own thread.
#include <unordered_map>

#include "binding.h"
#include "mailbox.h"
#include "protocol/wire.h"

namespace tenure::python {
namespace {

using namespace py::literals;

using Outcome = std::variant<std::monostate, bool, uint64_t, Claim, Error>;
using Outcomes = Mailbox<std::pair<uint64_t, Outcome>>;  // by serial

// What must outlive a call.
struct Call {
  SharedWorker worker;
  Buffers buffers;
  py::object result = py::none();      // of a call that delivers no value of its own
  std::function<void()> stop = [] {};  // ends a wait for something that may never come
};

// Copies of an exception share its text, by a count inside libstdc++ that TSan cannot see. This one shares
// nothing, so another thread may have it.
Error unshared(const Error& error) { return {error.failure(), error.what(), Fenced(error).cause()}; }

class Completions {
 public:
  Completions() = default;
  Completions(const Completions&) = delete;
  Completions& operator=(const Completions&) = delete;

  // Buffers outlive their calls even if the loop does not. In a forked child no callback will ever run.
  ~Completions() {
    if (getpid() != process_) {
      std::ignore = mailbox_.release();
      return;
    }
    const GilReleased released;
    for (const auto& [serial, call] : calls_) call.stop();
    mailbox_->wait_for(calls_.size(), std::chrono::steady_clock::time_point::max());
    mailbox_.reset();
  }

  int fileno() const { return mailbox_->fileno(); }

  // `begin` is given the callback, and makes the library's call. Returns the serial that drain() will name.
  template <typename T = std::monostate, typename Begin>
  uint64_t start(Call call, Begin begin) {
    const uint64_t serial = ++last_serial_;
    calls_.emplace(serial, std::move(call));
    try {
      const GilReleased released;
      begin([mailbox = mailbox_.get(), serial](Result<T> result) {
        mailbox->post(
            {serial, result.ok() ? Outcome(std::move(result.value())) : Outcome(unshared(result.error()))});
      });
    } catch (const std::exception&) {
      calls_.erase(serial);
      throw;
    }
    return serial;
  }

  void set_stop(uint64_t serial, std::function<void()> stop) { calls_.at(serial).stop = std::move(stop); }

  void stop(uint64_t serial) {
    if (const auto call = calls_.find(serial); call != calls_.end()) without_gil(call->second.stop);
  }

  py::list drain() {
    py::list finished;
    while (auto item = mailbox_->take()) {
      auto& [serial, outcome] = *item;
      const auto call = calls_.extract(serial);
      finished.append(py::make_tuple(serial, to_python(call.mapped(), outcome)));
    }
    return finished;
  }

 private:
  static py::object to_python(const Call& call, Outcome& outcome) {
    if (const auto* error = std::get_if<Error>(&outcome)) return to_exception(*error);
    if (auto* claim = std::get_if<Claim>(&outcome)) {
      return py::cast(BoundClaim(call.worker, std::move(*claim)));
    }
    if (const auto* flag = std::get_if<bool>(&outcome)) return py::bool_(*flag);
    if (const auto* number = std::get_if<uint64_t>(&outcome)) return py::int_(*number);
    return call.result;
  }

  const pid_t process_ = getpid();
  std::unique_ptr<Outcomes> mailbox_ = std::make_unique<Outcomes>();
  std::unordered_map<uint64_t, Call> calls_;  // guarded by the GIL
  uint64_t last_serial_ = 0;
};

// A claim, for offsets, or a worker, for raw addresses.
struct Target {
  explicit Target(py::handle object) {
    if (py::isinstance<BoundClaim>(object)) {
      const auto& bound = object.cast<const BoundClaim&>();
      worker = bound.worker;
      claim = bound.claim.get();
    } else {
      worker = object.cast<SharedWorker>();
    }
  }

  SharedWorker worker;
  Claim* claim = nullptr;
};

uint64_t claim(Completions& self, const SharedWorker& worker, py::handle blocks, bool contiguous,
               double timeout) {
  const ClaimRequest request{.blocks = to_unsigned(blocks, "blocks"), .contiguous = contiguous};
  return self.start<Claim>({worker},
                           [&](auto done) { worker->claim_async(request, done, to_timeout(timeout)); });
}

uint64_t release(Completions& self, const BoundClaim& bound, double timeout) {
  return self.start<bool>({bound.worker},
                          [&](auto done) { bound.claim->release_async(done, to_timeout(timeout)); });
}

uint64_t accept(Completions& self, const SharedWorker& worker, const std::string& tag, py::handle blocks,
                double timeout) {
  const AcceptRequest request = to_accept_request(tag, blocks);
  std::function<void()> stop;
  const uint64_t serial = self.start<Claim>(
      {worker}, [&](auto done) { stop = worker->accept_async(request, done, to_timeout(timeout)); });
  self.set_stop(serial, std::move(stop));
  return serial;
}

uint64_t release_blocks(Completions& self, const BoundClaim& bound, const py::iterable& numbers,
                        double timeout) {
  const std::vector<uint64_t> blocks = to_blocks(numbers);
  return self.start<uint64_t>({bound.worker}, [&](auto done) {
    bound.claim->release_blocks_async(blocks, done, to_timeout(timeout));
  });
}

uint64_t give(Completions& self, const BoundClaim& bound, py::handle head, const std::string& tag,
              double timeout, double lifetime) {
  const auto receiver = to_unsigned<unsigned>(head, "head");
  return self.start({bound.worker}, [&](auto done) {
    bound.claim->give_async(receiver, tag, done, to_timeout(timeout), to_timeout(lifetime, "lifetime"));
  });
}

// Only a claim takes a list.
Buffers buffers_for(const Target& target, py::handle object, Buffer (*open)(py::handle)) {
  return target.claim ? Buffers(object, open) : Buffers(py::make_tuple(object), open);
}

uint64_t write(Completions& self, py::handle object, py::handle offset, py::handle data, double timeout) {
  const Target target(object);
  const uint64_t start = to_unsigned(offset, "offset");
  Buffers buffers = buffers_for(target, data, Buffer::to_send);
  const auto parts = buffers.parts<const std::byte>();
  return self.start({target.worker, std::move(buffers)}, [&](auto done) {
    target.claim ? target.claim->write_async(start, parts, done, to_timeout(timeout))
                 : target.worker->store_async(start, parts.front(), done, to_timeout(timeout));
  });
}

uint64_t fill(Completions& self, const Target& target, py::handle offset,
              const std::vector<std::span<std::byte>>& parts, Call call, double timeout) {
  const uint64_t start = to_unsigned(offset, "offset");
  return self.start(std::move(call), [&](auto done) {
    target.claim ? target.claim->read_async(start, parts, done, to_timeout(timeout))
                 : target.worker->load_async(start, parts.front(), done, to_timeout(timeout));
  });
}

uint64_t read(Completions& self, py::handle object, py::handle offset, py::handle size, double timeout) {
  const Target target(object);
  const NewBytes result(to_unsigned(size, "size"), target.claim ? target.claim->size() : kMaxAccessBytes);
  return fill(self, target, offset, {result.bytes()}, {target.worker, {}, result.object()}, timeout);
}

uint64_t read_into(Completions& self, py::handle object, py::handle offset, py::handle into, double timeout) {
  const Target target(object);
  Buffers buffers = buffers_for(target, into, Buffer::to_fill);
  const auto parts = buffers.parts<std::byte>();
  const py::int_ size(buffers.size());
  return fill(self, target, offset, parts, {target.worker, std::move(buffers), size}, timeout);
}

}  // namespace

void bind_completions(py::module_& module) {
  py::class_<Completions>(module, "Completions", "Starts calls, and collects their outcomes.")
      .def(py::init<>())
      .def("fileno", &Completions::fileno, "Readable while drain() has something to return.")
      .def("drain", &Completions::drain, "The calls that have ended: (serial, result or exception).")
      .def("stop", &Completions::stop, "serial"_a, "Ends an accept now. Other calls run on.")
      .def("accept", accept, "worker"_a, "tag"_a, "blocks"_a, "timeout"_a)
      .def("release_blocks", release_blocks, "claim"_a, "blocks"_a, "timeout"_a)
      .def("give", give, "claim"_a, "head"_a, "tag"_a, "timeout"_a, "lifetime"_a)
      .def("claim", claim, "worker"_a, "blocks"_a, "contiguous"_a, "timeout"_a)
      .def("release", release, "claim"_a, "timeout"_a)
      .def("write", write, "target"_a, "offset"_a, "data"_a, "timeout"_a)
      .def("read", read, "target"_a, "offset"_a, "size"_a, "timeout"_a)
      .def("read_into", read_into, "target"_a, "offset"_a, "buffer"_a, "timeout"_a);
}

}  // namespace tenure::python
