// Release requests, as a queue with a descriptor. A Python callback would need the GIL on the library's
// thread.
#include <pybind11/stl.h>

#include <map>
#include <vector>

#include "binding.h"
#include "core/base/mutex.h"
#include "pollable_queue.h"

namespace tenure::python {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMostUnread = 1024;
constexpr auto kInterruptCheck = std::chrono::milliseconds(100);

// A worker's open queues. The library takes one listener, so they share it.
class Audience {
 public:
  // REQUIRES: the GIL, which guards the map.
  static std::shared_ptr<Audience> of(const SharedWorker& worker) {
    static std::map<std::weak_ptr<Worker>, std::shared_ptr<Audience>, std::owner_less<>> all;
    std::erase_if(all, [](const auto& entry) { return entry.first.expired(); });
    return all.try_emplace(worker, std::make_shared<Audience>()).first->second;
  }

  void add(std::weak_ptr<PollableQueue<ReleaseRequest>> mailbox) {
    const MutexLock lock(mutex_);
    std::erase_if(mailboxes_, [](const auto& each) { return each.expired(); });
    mailboxes_.push_back(std::move(mailbox));
  }

  void tell(const ReleaseRequest& request) {
    const MutexLock lock(mutex_);
    for (const auto& each : mailboxes_) {
      if (const auto mailbox = each.lock()) mailbox->post(request, kMostUnread);
    }
  }

 private:
  Mutex mutex_;
  std::vector<std::weak_ptr<PollableQueue<ReleaseRequest>>> mailboxes_ ABSL_GUARDED_BY(mutex_);
};

class ReleaseRequests {
 public:
  explicit ReleaseRequests(SharedWorker worker) : worker_(std::move(worker)) {
    const std::shared_ptr<Audience> audience = Audience::of(worker_);
    without_gil([&] {
      // Throws in a forked child, where the audience's mutex may be locked for good.
      std::ignore = worker_->head();
      audience->add(mailbox_);
      worker_->on_release_request([audience](const ReleaseRequest& request) { audience->tell(request); });
    });
  }

  int fileno() const { return mailbox_->fileno(); }

  std::optional<ReleaseRequest> get(double timeout) {
    const Clock::time_point deadline = Clock::now() + to_timeout(timeout);
    return without_gil([&] {
      std::optional<ReleaseRequest> request;
      for (bool interrupted = false; !interrupted; interrupted = GilReleased::interrupted()) {
        // Throws in a forked child, which must not touch the parent's descriptor.
        std::ignore = worker_->head();
        request = mailbox_->take();
        if (request || Clock::now() >= deadline) break;
        mailbox_->wait_for(1, std::min(deadline, Clock::now() + kInterruptCheck));
      }
      return request;
    });
  }

 private:
  SharedWorker worker_;
  std::shared_ptr<PollableQueue<ReleaseRequest>> mailbox_ = std::make_shared<PollableQueue<ReleaseRequest>>();
};

}  // namespace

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
      .def("fileno", &ReleaseRequests::fileno, "Readable while get() has a request to return.")
      .def("get", &ReleaseRequests::get, timeout_argument(),
           "The next request, or None if none comes in time.");

  worker.def(
      "release_requests", [](const SharedWorker& self) { return ReleaseRequests(self); },
      "Starts listening. Every open queue of a worker hears each request.");
}

}  // namespace tenure::python
