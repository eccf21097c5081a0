// Asynchronous calls for an event loop. Callbacks only queue their outcomes and ring a descriptor; Python
// objects are made later, by drain(), on the loop's own thread.
//
// That way costs two thread wake-ups and a turn of the event loop, which is many times a quick call. So while
// the loop makes one call after another, each is first awaited on the spot.
//
// A signal's handler may raise between any two steps of Python code. So none runs between an outcome's
// leaving the queue and its task's going on, or the task would wait for ever.
#include <unordered_map>
#include <unordered_set>

#include "binding.h"
#include "client/worker/front/headroom.h"
#include "core/base/owning_process.h"
#include "core/protocol/wire.h"
#include "evict.h"
#include "many.h"
#include "pollable_queue.h"

namespace tenure::python {
namespace {

using namespace py::literals;

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Timeout kLongestWaitOnTheSpot = 200us;
// After this long, a call goes through the event loop again, so that other tasks run.
constexpr Timeout kLongestStreak = 2ms;
constexpr size_t kLargestQuickAccess = 64 << 10;

using Step = std::function<void()>;  // the call goes on, but its `evict` must run on the loop's thread
using Outcome = std::variant<std::monostate, bool, uint64_t, Claim, std::vector<Result<Claim>>,
                             std::vector<Result<>>, Error, Step>;
using Outcomes = PollableQueue<std::pair<uint64_t, Outcome>>;  // by serial

// What must outlive a call.
struct PendingCall {
  bool borrows_memory() const { return buffers.count() > 0 || accesses.size() > 0; }

  SharedWorker worker;
  Buffers buffers;
  py::object result = py::none();  // of a call that delivers no value of its own
  bool quick = true;               // it usually takes one round trip
  std::function<void()> stop;      // ends a wait for something that may never come
  HeldAccesses accesses;
  std::unique_ptr<PythonEvict> victims;
};

// Copies of an exception share its text, by a count inside libstdc++ that TSan cannot see. This one shares
// nothing, so another thread may have it.
Error unshared(const Error& error) { return {error.failure(), error.what(), Fenced(error).cause()}; }

template <typename T>
Outcome to_outcome(Result<T> result) {
  if (!result.ok()) return unshared(result.error());
  if constexpr (std::ranges::range<T>) {
    for (auto& each : result.value()) {
      if (!each.ok()) each = unshared(each.error());
    }
  }
  return std::move(result.value());
}

// Where the callback of a call that is awaited on the spot leaves its outcome. Whichever side sets `taken`
// second deals with the outcome: the caller returns it, or the callback posts it.
struct Spot {
  Outcome outcome;
  std::atomic<bool> taken = false;
};

// What the callbacks share with the loop, which they may outlive.
struct Mailbox {
  // An outcome that nobody will take is dropped, which releases a claim.
  void post(uint64_t serial, Outcome outcome) {
    outcomes.post({serial, std::move(outcome)});
    if (closed) close();
  }
  void close() {
    closed = true;
    while (outcomes.take()) continue;
  }

  Outcomes outcomes;
  Spot spot;
  std::atomic<bool> closed = false;
};

// Keeps the `bytes` of a read whose loop has gone, until no callback of that loop is left.
void keep_while_in_use(py::object result, const std::shared_ptr<Mailbox>& mailbox) {
  // Never destroyed, since the interpreter is gone by then.
  static auto& kept = *new std::vector<std::pair<std::weak_ptr<Mailbox>, py::object>>();
  std::erase_if(kept, [](const auto& each) { return each.first.expired(); });
  if (py::isinstance<py::bytes>(result)) kept.emplace_back(mailbox, std::move(result));
}

// A kind of future that remembers how to wake the one task that awaits it. The method is not written in
// Python, where a signal's handler could raise between the task's going to sleep and its being noted.
py::object make_call_end() {
  const py::object base = py::module_::import("asyncio").attr("Future");
  const py::dict members("__module__"_a = "tenure._native", "__slots__"_a = py::make_tuple("waiter"));
  const auto add = [base](py::handle self, py::handle callback, py::handle context) {
    base.attr("add_done_callback")(self, callback, "context"_a = context);
    if (!context.is_none()) self.attr("waiter") = py::make_tuple(callback, context);
  };
  return Class(py::type::of(base)("CallEnd", py::make_tuple(base), members))
      .def("add_done_callback", add, "callback"_a, py::kw_only(), "context"_a = py::none());
}

// Resolves a CallEnd, and runs its task now. A future's own way goes through the loop's Python code.
void wake(const py::object& future, const char* setter, py::object value) {
  const py::tuple waiter = py::getattr(future, "waiter", py::tuple());
  if (!waiter.empty()) future.attr("remove_done_callback")(waiter[0]);
  future.attr(setter)(std::exchange(value, py::object()));
  if (!waiter.empty()) waiter[1].attr("run")(waiter[0], future);
}

class Completions {
 public:
  Completions() = default;
  Completions(const Completions&) = delete;
  Completions& operator=(const Completions&) = delete;

  // It waits only for the calls that use the program's buffers. In a forked child no callback will ever run.
  ~Completions() {
    if (!process_.is_this()) return;
    std::unordered_set<uint64_t> borrowing;
    for (auto& [serial, call] : calls_) {
      if (call.borrows_memory()) borrowing.insert(serial);
      keep_while_in_use(std::move(call.result), mailbox_);
    }
    const GilReleased released;
    for (const auto& [serial, call] : calls_) {
      if (call.stop) call.stop();
    }
    while (!borrowing.empty()) {
      mailbox_->outcomes.wait_for(1, Clock::time_point::max());
      while (const auto item = mailbox_->outcomes.take()) borrowing.erase(item->first);
    }
    mailbox_->close();
  }

  int fileno() const { return mailbox_->outcomes.fileno(); }
  bool is_under_way(uint64_t serial) const { return calls_.contains(serial); }

  // `begin` is given the callback, and makes the library's call. Returns a list with the outcome if the call
  // has ended, or else the serial that drain() will name.
  template <typename T = std::monostate, typename Begin>
  py::object start(PendingCall call, Begin begin) {
    const uint64_t serial = ++last_serial_;
    const Clock::time_point now = Clock::now();
    if (!call.quick || !calls_.empty() || now >= streak_ends_) {
      const GilReleased released;
      begin([mailbox = mailbox_, serial](Result<T> result) {
        mailbox->post(serial, to_outcome(std::move(result)));
      });
    } else if (await_on_the_spot<T>(*call.worker, serial, begin, now + kLongestWaitOnTheSpot)) {
      py::list box(1);
      box[0] = to_python(call, mailbox_->spot.outcome);
      return box;
    }
    const worker::OnShortage rule(worker::OnShortage::kRetry);  // the call has begun, and uses its buffers
    calls_.emplace(serial, std::move(call));
    return py::int_(serial);
  }

  // For the call that start() will begin next.
  Executor executor() {
    return [mailbox = std::weak_ptr(mailbox_), serial = last_serial_ + 1](Step step) {
      if (const auto alive = mailbox.lock()) alive->post(serial, std::move(step));
    };
  }

  // Takes what start() returned, and returns it.
  py::object with_stop(py::object started, std::function<void()> stop) {
    if (stop && py::isinstance<py::int_>(started)) calls_.at(started.cast<uint64_t>()).stop = std::move(stop);
    return started;
  }

  void stop(uint64_t serial) {
    if (const auto call = calls_.find(serial); call != calls_.end() && call->second.stop)
      without_gil(call->second.stop);
  }

  // Calls that end meanwhile are left for the loop's next turn.
  void drain(const py::dict& futures) {
    const size_t waiting = mailbox_->outcomes.size();
    streak_ends_ = waiting == 1 && calls_.size() == 1 ? Clock::now() + kLongestStreak : Clock::time_point();
    for (size_t left = waiting; left > 0; --left) {
      if (auto item = mailbox_->outcomes.take()) deliver(item->first, std::move(item->second), futures);
    }
  }

 private:
  void deliver(uint64_t serial, Outcome outcome, const py::dict& futures) {
    const Step* const step = std::get_if<Step>(&outcome);
    py::object result = step ? failure_of(*step) : py::none();
    if (!result) return;
    // A call whose step has failed is under way until its callback has run, which may use the spot.
    auto call = step ? decltype(calls_)::node_type() : calls_.extract(serial);
    const py::object future = futures.attr("pop")(serial, py::none());
    // With nobody waiting the outcome is dropped here, which releases a claim.
    if ((!call && !step) || future.is_none() || py::bool_(future.attr("done")())) return;
    py::list box;
    try {
      box.append(step ? std::move(result) : to_python(call.mapped(), outcome));
    } catch (const py::error_already_set& error) {  // a signal's handler has raised
      call = {};
      return wake(future, "set_exception", error.value());
    } catch (const std::bad_alloc&) {
      call = {};
      return wake(future, "set_exception", py::reinterpret_borrow<py::object>(PyExc_MemoryError));
    }
    call = {};
    outcome = {};
    result = py::object();
    wake(future, "set_result", std::move(box));
  }

  // Runs it, and returns the exception that ended its call, if any.
  static py::object failure_of(const Step& step) {
    try {
      const GilReleased released;
      step();
      return {};
    } catch (const std::exception&) {
      raise_in_python();
      const py::error_already_set error;
      if (error.trace()) PyException_SetTraceback(error.value().ptr(), error.trace().ptr());
      return error.value();
    }
  }

  // No other call is under way, so this one has the spot to itself.
  template <typename T, typename Begin>
  bool await_on_the_spot(Worker& worker, uint64_t serial, Begin& begin, Clock::time_point until) {
    // An `evict` might start another.
    const absl::Cleanup resume_streak = [this, ends = std::exchange(streak_ends_, {})] {
      streak_ends_ = ends;
    };
    const GilReleased released;
    std::atomic<bool>& taken = mailbox_->spot.taken;
    taken = false;
    const auto done = [mailbox = mailbox_, serial](Result<T> result) {
      Spot& spot = mailbox->spot;
      spot.outcome = to_outcome(std::move(result));
      if (spot.taken.exchange(true)) mailbox->post(serial, std::move(spot.outcome));
    };
    worker.poll_for([&] { begin(done); }, taken, until);
    return taken.exchange(true);
  }

  static py::object to_python(const PendingCall& call, Outcome& outcome) {
    if (const auto* error = std::get_if<Error>(&outcome)) return to_exception(*error);
    if (auto* claim = std::get_if<Claim>(&outcome)) {
      return to_object(BoundClaim{call.worker, std::move(*claim)});
    }
    if (auto* many = std::get_if<std::vector<Result<Claim>>>(&outcome)) return to_list(call.worker, *many);
    if (auto* many = std::get_if<std::vector<Result<>>>(&outcome)) return HeldAccesses::to_list(*many);
    if (const auto* flag = std::get_if<bool>(&outcome)) return py::bool_(*flag);
    if (const auto* number = std::get_if<uint64_t>(&outcome)) return py::int_(*number);
    return call.result;
  }

  const OwningProcess process_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::unordered_map<uint64_t, PendingCall> calls_;  // guarded by the GIL
  uint64_t last_serial_ = 0;
  Clock::time_point streak_ends_;
};

// A claim or a worker's permit, for offsets, or a worker, for raw addresses.
struct Target {
  Target(py::handle object, py::handle within) : permit(to_permit(within)) {
    if (BoundClaim* const bound = Boxed<BoundClaim>::unbox(object)) {
      worker = bound->worker;
      claim = &bound->claim;
    } else {
      worker = object.cast<SharedWorker>();
    }
  }

  SharedWorker worker;
  Claim* claim = nullptr;
  std::optional<Permit> permit;
};

py::object claim(Completions& self, const SharedWorker& worker, py::handle blocks, bool contiguous,
                 double timeout, bool wait) {
  const ClaimRequest request{to_unsigned(blocks, "blocks"), contiguous, wait};
  std::function<void()> stop;
  py::object started = self.start<Claim>({worker}, [&](auto done) {
    worker->claim_async(request, done, to_timeout(timeout), wait ? &stop : nullptr);
  });
  return self.with_stop(std::move(started), std::move(stop));
}

py::object claim_many(Completions& self, const SharedWorker& worker, const py::iterable& sizes,
                      bool contiguous, double timeout, bool wait, py::handle evict) {
  const std::vector<ClaimRequest> requests = to_requests(sizes, contiguous, wait);
  PendingCall call{.worker = worker, .victims = std::make_unique<PythonEvict>(evict)};
  const Evict taking_gil = call.victims->taking_gil();
  const Executor executor = self.executor();
  std::function<void()> stop;
  py::object started = self.start<std::vector<Result<Claim>>>(std::move(call), [&](auto done) {
    worker->claim_many_async(requests, taking_gil, done, to_timeout(timeout),
                             wait || taking_gil ? &stop : nullptr, executor);
  });
  return self.with_stop(std::move(started), std::move(stop));
}

py::object release_many(Completions& self, const SharedWorker& worker, const py::iterable& claims,
                        double timeout) {
  const HeldClaims held(claims);
  return self.start<uint64_t>(
      {worker}, [&](auto done) { worker->release_many_async(held.claims, done, to_timeout(timeout)); });
}

py::object write_many(Completions& self, const SharedWorker& worker, const py::iterable& items,
                      double timeout) {
  PendingCall call{.worker = worker, .accesses = {items, PythonBuffer::to_send}};
  call.quick = call.accesses.size() <= kLargestQuickAccess;
  const auto writes = call.accesses.accesses<const std::byte>();
  return self.start<std::vector<Result<>>>(
      std::move(call), [&](auto done) { worker->write_many_async(writes.items, done, to_timeout(timeout)); });
}

py::object read_many(Completions& self, const SharedWorker& worker, const py::iterable& items,
                     double timeout) {
  PendingCall call{.worker = worker, .accesses = {items, PythonBuffer::to_fill}};
  call.quick = call.accesses.size() <= kLargestQuickAccess;
  const auto reads = call.accesses.accesses<std::byte>();
  return self.start<std::vector<Result<>>>(
      std::move(call), [&](auto done) { worker->read_many_async(reads.items, done, to_timeout(timeout)); });
}

py::object release(Completions& self, BoundClaim& bound, double timeout) {
  return self.start<bool>({bound.worker},
                          [&](auto done) { bound.claim.release_async(done, to_timeout(timeout)); });
}

py::object accept(Completions& self, const SharedWorker& worker, const std::string& tag, py::handle blocks,
                  double timeout) {
  AcceptRequest request = to_accept_request(tag, blocks);
  request.provisional = true;
  std::function<void()> stop;
  py::object serial = self.start<Claim>({.worker = worker, .quick = false}, [&](auto done) {
    stop = worker->accept_async(request, done, to_timeout(timeout));
  });
  return self.with_stop(std::move(serial), std::move(stop));
}

py::object release_blocks(Completions& self, BoundClaim& bound, const py::iterable& numbers, double timeout) {
  const std::vector<uint64_t> blocks = to_blocks(bound.claim, numbers);
  return self.start<uint64_t>({bound.worker}, [&](auto done) {
    bound.claim.release_blocks_async(blocks, done, to_timeout(timeout));
  });
}

py::object give(Completions& self, BoundClaim& bound, py::handle head, const std::string& tag, double timeout,
                double lifetime) {
  const auto receiver = to_unsigned<unsigned>(head, "head");
  return self.start({.worker = bound.worker, .quick = false}, [&](auto done) {
    bound.claim.give_async(receiver, tag, done, to_timeout(timeout), to_timeout(lifetime, "lifetime"));
  });
}

// Only a claim takes a list.
Buffers buffers_for(const Target& target, py::handle object, PythonBuffer (*open)(py::handle)) {
  return target.claim ? Buffers(object, open) : Buffers(py::make_tuple(object), open);
}

py::object write(Completions& self, py::handle object, py::handle offset, py::handle data, double timeout,
                 py::handle permit) {
  const Target target(object, permit);
  const uint64_t start = to_unsigned(offset, "offset");
  Buffers buffers = buffers_for(target, data, PythonBuffer::to_send);
  const auto parts = buffers.parts<const std::byte>();
  const bool quick = buffers.size() <= kLargestQuickAccess;
  return self.start({.worker = target.worker, .buffers = std::move(buffers), .quick = quick}, [&](auto done) {
    target.claim ? target.claim->write_async(start, parts, done, to_timeout(timeout))
    : target.permit
        ? target.worker->store_async(*target.permit, start, parts.front(), done, to_timeout(timeout))
        : target.worker->store_async(start, parts.front(), done, to_timeout(timeout));
  });
}

py::object fill(Completions& self, const Target& target, py::handle offset,
                const std::vector<std::span<std::byte>>& parts, PendingCall call, double timeout) {
  call.quick = parts.size() == 1 && parts.front().size() <= kLargestQuickAccess;
  const uint64_t start = to_unsigned(offset, "offset");
  return self.start(std::move(call), [&](auto done) {
    target.claim ? target.claim->read_async(start, parts, done, to_timeout(timeout))
    : target.permit
        ? target.worker->load_async(*target.permit, start, parts.front(), done, to_timeout(timeout))
        : target.worker->load_async(start, parts.front(), done, to_timeout(timeout));
  });
}

py::object read(Completions& self, py::handle object, py::handle offset, py::handle size, double timeout,
                py::handle permit) {
  const Target target(object, permit);
  const NewBytes result(to_unsigned(size, "size"), target.claim ? target.claim->size() : kMaxAccessBytes);
  return fill(self, target, offset, {result.bytes()}, {target.worker, {}, result.object()}, timeout);
}

py::object read_into(Completions& self, py::handle object, py::handle offset, py::handle into, double timeout,
                     py::handle permit) {
  const Target target(object, permit);
  Buffers buffers = buffers_for(target, into, PythonBuffer::to_fill);
  const auto parts = buffers.parts<std::byte>();
  const py::int_ size(buffers.size());
  return fill(self, target, offset, parts, {target.worker, std::move(buffers), size}, timeout);
}

}  // namespace

void bind_completions(Module& module) {
  module.attr("LONGEST_STREAK") = std::chrono::duration<double>(kLongestStreak).count();
  module.attr("CallEnd") = make_call_end();
  Class(py::class_<Completions>(module, "Completions", "Starts calls, and collects their outcomes."))
      .def_new(+[] { return std::make_unique<Completions>(); })
      .def("fileno", &Completions::fileno, "Readable while drain() has something to do.")
      .def("drain", &Completions::drain, "futures"_a,
           "Pops the future of each call that has ended, and gives it a list with the result or exception.")
      .def("is_under_way", &Completions::is_under_way, "serial"_a, "Whether drain() has yet to meet it.")
      .def("stop", &Completions::stop, "serial"_a,
           "Ends an accept, or a claim that waits or evicts, now. Other calls run on.")
      .def("accept", accept, "worker"_a, "tag"_a, "blocks"_a, "timeout"_a)
      .def("release_blocks", release_blocks, "claim"_a, "blocks"_a, "timeout"_a)
      .def("give", give, "claim"_a, "head"_a, "tag"_a, "timeout"_a, "lifetime"_a)
      .def("claim", claim, "worker"_a, "blocks"_a, "contiguous"_a, "timeout"_a, "wait"_a)
      .def("claim_many", claim_many, "worker"_a, "sizes"_a, "contiguous"_a, "timeout"_a, "wait"_a, "evict"_a)
      .def("release_many", release_many, "worker"_a, "claims"_a, "timeout"_a)
      .def("write_many", write_many, "worker"_a, "items"_a, "timeout"_a)
      .def("read_many", read_many, "worker"_a, "items"_a, "timeout"_a)
      .def("release", release, "claim"_a, "timeout"_a)
      .def("write", write, "target"_a, "offset"_a, "data"_a, "timeout"_a, "permit"_a)
      .def("read", read, "target"_a, "offset"_a, "size"_a, "timeout"_a, "permit"_a)
      .def("read_into", read_into, "target"_a, "offset"_a, "buffer"_a, "timeout"_a, "permit"_a);
}

}  // namespace tenure::python
