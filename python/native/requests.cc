// Release requests, as a queue with a descriptor. A Python callback would need the GIL on the library's
// thread.
#include <pybind11/stl.h>

#include <map>
#include <vector>

#include "binding.h"
#include "client/worker/call.h"
#include "core/base/mutex.h"
#include "pollable_queue.h"

namespace tenure::python {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMostUnread = 1024;
constexpr auto kInterruptCheck = std::chrono::milliseconds(100);

// Nothing stands for the worker's close.
using Mailbox = PollableQueue<std::optional<ReleaseRequest>>;

// A worker's open queues. The library takes one listener, so they share it.
class Audience : public std::enable_shared_from_this<Audience> {
 public:
  // REQUIRES: the GIL, which guards the map.
  static std::shared_ptr<Audience> of(const SharedWorker& worker) {
    static std::map<std::weak_ptr<Worker>, std::shared_ptr<Audience>, std::owner_less<>> all;
    std::erase_if(all, [](const auto& entry) { return entry.first.expired(); });
    return all.try_emplace(worker, std::make_shared<Audience>()).first->second;
  }

  // These two throw in a forked child, where the mutexes may be locked for good.
  void add(Worker& worker, const std::shared_ptr<Mailbox>& mailbox) {
    std::ignore = worker.head();
    const MutexLock changing(changing_);
    {
      const MutexLock lock(mutex_);
      if (is_closed_) return mailbox->post(std::nullopt);
      mailboxes_.push_back(mailbox);
    }
    worker.on_release_request(
        [self = shared_from_this()](const ReleaseRequest& request) { self->tell(request); });
  }

  // With no queue left the worker must stop listening, or it would take each request for heard.
  void remove(Worker& worker, const std::shared_ptr<Mailbox>& mailbox) {
    std::ignore = worker.head();
    const MutexLock changing(changing_);
    {
      const MutexLock lock(mutex_);
      std::erase(mailboxes_, mailbox);
      if (!mailboxes_.empty()) return;
    }
    worker.on_release_request(nullptr);
  }

  void tell(const std::optional<ReleaseRequest>& request) {
    const MutexLock lock(mutex_);
    if (is_closed_) return;
    is_closed_ = !request;
    for (const auto& mailbox : mailboxes_) mailbox->post(request, kMostUnread);
  }

 private:
  Mutex changing_;  // the listener. That waits for a tell() which is running, so it cannot hold mutex_
  Mutex mutex_;
  std::vector<std::shared_ptr<Mailbox>> mailboxes_ ABSL_GUARDED_BY(mutex_);
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
};

class ReleaseRequests {
 public:
  explicit ReleaseRequests(SharedWorker worker)
      : worker_(std::move(worker)), audience_(Audience::of(worker_)) {
    absl::Cleanup undo = [this] { stop_listening(); };  // a signal's handler may raise
    without_gil([&] { audience_->add(*worker_, mailbox_); });
    std::move(undo).Cancel();
  }
  ReleaseRequests(ReleaseRequests&&) = default;
  ~ReleaseRequests() { stop_listening(); }

  int fileno() const { return mailbox_->fileno(); }

  std::optional<ReleaseRequest> get(double timeout) {
    const Clock::time_point deadline = Clock::now() + to_timeout(timeout);
    return without_gil([&] {
      for (bool interrupted = false; !interrupted; interrupted = GilReleased::interrupted()) {
        // Throws in a forked child, which must not touch the parent's descriptor.
        std::ignore = worker_->head();
        if (auto taken = mailbox_->take()) {
          if (*taken) return *std::move(taken);
          mailbox_->post(std::nullopt);  // for every later call
          throw Unavailable(worker::worker_closed());
        }
        if (Clock::now() >= deadline) break;
        mailbox_->wait_for(1, std::min(deadline, Clock::now() + kInterruptCheck));
      }
      return std::optional<ReleaseRequest>();
    });
  }

 private:
  void stop_listening() noexcept {
    if (!worker_) return;  // moved from
    try {
      const GilReleased released;
      audience_->remove(*worker_, mailbox_);
    } catch (const std::exception&) {
      return;  // in a forked child, which hears nothing anyway
    }
  }

  SharedWorker worker_;
  std::shared_ptr<Audience> audience_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
};

}  // namespace

void end_release_requests(const SharedWorker& worker) {
  const std::shared_ptr<Audience> audience = Audience::of(worker);
  try {
    const GilReleased released;
    std::ignore = worker->head();
    audience->tell(std::nullopt);
  } catch (const std::exception&) {
    return;  // a forked child must leave the parent's descriptors alone
  }
}

void bind_requests(Module& module, Class& worker) {
  Class(py::class_<ReleaseRequest>(module, "ReleaseRequest",
                                   "An operator or a manager would like blocks back."))
      .def_readonly("amount", &ReleaseRequest::amount, "How many blocks of this worker's.")
      .def_readonly("blocks", &ReleaseRequest::blocks, "Which; empty if any will do.")
      .def_readonly("claims", &ReleaseRequest::claims, "The id of each claim that has some of `blocks`.")
      .def_property_readonly(
          "tag", [](const ReleaseRequest& self) { return to_text(self.tag); },
          "If it asks for an extent by its tag.")
      .def_readonly("to_defragment", &ReleaseRequest::to_defragment,
                    "Only the place is wanted: the worker may claim as many again.")
      .def_readonly("shortage", &ReleaseRequest::shortage,
                    "A manager asks because others are refused, and asks again while they are.")
      .def_readonly("drain", &ReleaseRequest::drain,
                    "A whole device is wanted or, with `shortage`, the host is being drained.")
      .def_property_readonly(
          "within", [](const ReleaseRequest& self) { return to_python_range(self.within); },
          "Unless this range is empty, any blocks in it will do in place of `blocks`: give the coldest.")
      .def("__repr__", [](const ReleaseRequest& self) {
        return fmt::format("<tenure.ReleaseRequest amount={}>", self.amount);
      });

  Class(py::class_<ReleaseRequests>(module, "ReleaseRequests", "A worker's queue of release requests."))
      .def("fileno", &ReleaseRequests::fileno, "Readable while get() would not wait.")
      .def("get", &ReleaseRequests::get, timeout_argument(),
           "The next request, or None if none comes in time. Unavailable once the worker is closed.");

  worker.def(
      "release_requests", [](const SharedWorker& self) { return ReleaseRequests(self); },
      "Starts listening. Every open queue of a worker hears each request.");
}

}  // namespace tenure::python
