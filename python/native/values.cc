// Moves the cache's values, each of which lies in pieces, without taking the GIL between pieces. In a model
// server every turn of the GIL can cost milliseconds.
#include <pybind11/stl.h>

#include <condition_variable>
#include <mutex>

#include "binding.h"

namespace tenure::python {
namespace {

using namespace py::literals;

// As in tenure.cache.protocol: block, word, era, offset, length. No plan stands for a miss.
using Piece = std::array<uint64_t, 5>;
using Plan = std::optional<std::vector<Piece>>;

uint64_t size_of(const std::vector<Piece>& pieces) {
  uint64_t size = 0;
  for (const Piece& piece : pieces) size += piece.back();
  return size;
}

// The caller's side of a value: one buffer, or a list or tuple of them, end to end.
class Memory {
 public:
  Memory() = default;
  explicit Memory(const NewBytes& bytes) : rest_{bytes.bytes()}, size_(bytes.bytes().size()) {}
  Memory(py::handle object, Buffer (*open)(py::handle)) {
    if (py::isinstance<py::list>(object) || py::isinstance<py::tuple>(object)) {
      for (const py::handle part : object) buffers_.push_back(open(part));
    } else {
      buffers_.push_back(open(object));
    }
    for (size_t i = buffers_.size(); i-- > 0;) {
      rest_.push_back(buffers_[i].bytes());
      size_ += rest_.back().size();
    }
  }

  uint64_t size() const { return size_; }

  void require(uint64_t size) const {
    if (size <= size_) return;
    throw py::value_error(fmt::format("the value has {} bytes, but its buffer only {}", size, size_));
  }

  // The next 1 to `most` bytes. REQUIRES: some are left.
  std::span<std::byte> take(uint64_t most) {
    while (rest_.back().empty()) rest_.pop_back();
    const std::span<std::byte> taken = rest_.back().first(std::min(most, rest_.back().size()));
    rest_.back() = rest_.back().subspan(taken.size());
    return taken;
  }

 private:
  std::vector<Buffer> buffers_;
  std::vector<std::span<std::byte>> rest_;  // last first
  uint64_t size_ = 0;
};

// Keeps a few accesses in flight, so that each one's timeout measures a stall and not the queue before it.
class Transfer {
 public:
  enum Direction { kStore, kLoad };

  Transfer(Worker& worker, Direction direction, Timeout timeout)
      : worker_(worker), direction_(direction), timeout_(timeout) {}

  // Whether each value was moved whole.
  std::vector<bool> run(const std::vector<Plan>& plans, std::vector<Memory>& memory) {
    for (const Plan& plan : plans) {
      whole_.push_back(plan.has_value());
      if (plan) unstarted_ += size_of(*plan);
    }
    for (size_t value = 0; value < plans.size(); ++value) {
      if (plans[value]) start_value(value, *plans[value], memory[value]);
    }
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return in_flight_ == 0; });
    return whole_;
  }

 private:
  static constexpr uint64_t kWindow = 8 << 20;

  void start_value(size_t value, const std::vector<Piece>& pieces, Memory& memory) {
    for (const auto& [block, word, era, offset, length] : pieces) {
      for (uint64_t done = 0; done < length;) {
        const std::span<std::byte> bytes = memory.take(length - done);
        if (!admit(value, bytes.size())) return;
        start(value, {block, word, era}, offset + done, bytes);
        done += bytes.size();
      }
    }
  }

  // Waits for room in the window. False if the value has failed.
  bool admit(size_t value, uint64_t length) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return in_flight_ < kWindow; });
    if (stalled_) whole_[value] = false;
    if (whole_[value]) in_flight_ += length;
    return whole_[value];
  }

  void start(size_t value, const Permit& permit, uint64_t offset, std::span<std::byte> bytes) {
    const auto done = [this, value, length = bytes.size()](const Result<>& result) {
      const std::lock_guard lock(mutex_);
      in_flight_ -= length;
      if (!result.ok()) {
        whole_[value] = false;
        stalled_ |= result.error().failure() == Failure::kUnavailable;
      }
      changed_.notify_one();
    };
    unstarted_ -= bytes.size();
    try {
      if (unstarted_ > 0) {
        return direction_ == kStore ? worker_.store_async(permit, offset, bytes, done, timeout_)
                                    : worker_.load_async(permit, offset, bytes, done, timeout_);
      }
      // The last one blocks, so that this thread reads the answers itself, and no other need wake it.
      direction_ == kStore ? worker_.store(permit, offset, bytes, timeout_)
                           : worker_.load(permit, offset, bytes, timeout_);
      done(std::monostate());
    } catch (const Error& error) {
      done(error);
    } catch (const std::exception& error) {  // must not unwind past the accesses in flight
      done(Error(Failure::kNotOwner, error.what()));
    }
  }

  Worker& worker_;
  const Direction direction_;
  const Timeout timeout_;
  uint64_t unstarted_ = 0;  // bytes
  std::mutex mutex_;        // guards the rest
  std::condition_variable changed_;
  std::vector<bool> whole_;
  uint64_t in_flight_ = 0;  // bytes
  bool stalled_ = false;
};

std::vector<size_t> buffer_sizes(const py::list& objects, bool writable) {
  std::vector<size_t> sizes;
  for (const py::handle object : objects) {
    sizes.push_back(Memory(object, writable ? Buffer::to_fill : Buffer::to_send).size());
  }
  return sizes;
}

std::vector<bool> store_values(Worker& worker, const std::vector<Plan>& plans, const py::list& values,
                               double timeout) {
  std::vector<Memory> memory(plans.size());
  for (size_t i = 0; i < plans.size(); ++i) {
    if (!plans[i]) continue;
    memory[i] = Memory(values[i], Buffer::to_send);
    memory[i].require(size_of(*plans[i]));
  }
  return without_gil(
      [&] { return Transfer(worker, Transfer::kStore, to_timeout(timeout)).run(plans, memory); });
}

py::list load_values(Worker& worker, const std::vector<Plan>& plans, const py::list& targets,
                     double timeout) {
  std::vector<Memory> memory(plans.size());
  std::vector<py::object> values(plans.size());
  for (size_t i = 0; i < plans.size(); ++i) {
    if (!plans[i]) continue;
    const uint64_t size = size_of(*plans[i]);
    if (targets[i].is_none()) {
      const NewBytes bytes(size, PY_SSIZE_T_MAX);
      memory[i] = Memory(bytes);
      values[i] = bytes.object();
    } else {
      memory[i] = Memory(targets[i], Buffer::to_fill);
      memory[i].require(size);
      values[i] = py::int_(size);
    }
  }
  const std::vector<bool> whole =
      without_gil([&] { return Transfer(worker, Transfer::kLoad, to_timeout(timeout)).run(plans, memory); });
  py::list results;
  for (size_t i = 0; i < plans.size(); ++i) results.append(whole[i] ? values[i] : py::none());
  return results;
}

}  // namespace

void bind_values(py::module_& module) {
  module.def("buffer_sizes", buffer_sizes, "buffers"_a, "writable"_a,
             "In bytes. Raises for an unfit buffer.");
  module.def("store_values", store_values, "worker"_a, "plans"_a, "values"_a, "timeout"_a,
             "Whether every store of each value was acknowledged.");
  module.def("load_values", load_values, "worker"_a, "plans"_a, "buffers"_a, "timeout"_a,
             "For each value: its size, or new bytes where it has no buffer, or None for a miss.");
}

}  // namespace tenure::python
