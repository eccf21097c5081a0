// Python's values as the library's arguments. A wrong type is a TypeError, and a wrong value a ValueError.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <pybind11/pybind11.h>
#include <sys/mman.h>

#include <algorithm>
#include <limits>
#include <set>
#include <span>

#include "python_buffer.h"
#include "tenure/tenure.h"

namespace tenure::python {

namespace py = pybind11;

inline constexpr double kDefaultSeconds = std::chrono::duration<double>(kDefaultTimeout).count();

inline Timeout to_timeout(double seconds, const char* name = "timeout") {
  constexpr double kLongest = 1e9;  // 31 years, which a clock of nanoseconds can still add
  if (!(seconds >= 0)) {
    throw py::value_error(fmt::format("{} must be 0 or more seconds, not {}", name, seconds));
  }
  return std::chrono::ceil<Timeout>(std::chrono::duration<double>(std::min(seconds, kLongest)));
}

// Takes whatever has __index__, such as NumPy's integers.
template <typename T = uint64_t>
T to_unsigned(py::handle value, const char* name) {
  if (PyIndex_Check(value.ptr()) == 0) {
    throw py::type_error(fmt::format("{} must be an integer, not {}", name, Py_TYPE(value.ptr())->tp_name));
  }
  const Py_ssize_t number = PyNumber_AsSsize_t(value.ptr(), nullptr);  // saturates
  if (number == -1 && PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (number < 0 || number == PY_SSIZE_T_MAX ||
      static_cast<uint64_t>(number) > std::numeric_limits<T>::max()) {
    throw py::value_error(
        fmt::format("{} is {}", name, number < 0 ? "negative: it must be 0 or more" : "far too large"));
  }
  return static_cast<T>(number);
}

using OptionalPath = std::optional<std::filesystem::path>;

inline ConnectOptions locating(const OptionalPath& directory, py::handle head, const OptionalPath& socket) {
  ConnectOptions options{.socket = socket.value_or(""), .directory = directory.value_or("")};
  if (!head.is_none()) options.head = to_unsigned<unsigned>(head, "head");
  return options;
}

// From a tenure.Permit, or any sequence of its three numbers.
inline std::optional<Permit> to_permit(py::handle permit) {
  if (permit.is_none()) return std::nullopt;
  if ((!py::isinstance<py::tuple>(permit) && !py::isinstance<py::list>(permit)) || py::len(permit) != 3)
    throw py::type_error("a permit must be the three numbers that Claim.permit() gives");
  const auto field = [permit](int index) {
    const uint64_t number = PyLong_AsUnsignedLongLong(permit[py::int_(index)].ptr());
    if (PyErr_Occurred() == nullptr) return number;
    PyErr_Clear();
    throw py::value_error("that is not a claim's permit");
  };
  return Permit{field(0), field(1), field(2)};
}

// Messages, tags and paths need not be UTF-8.
inline py::object to_text(std::string_view text) {
  return py::reinterpret_steal<py::object>(
      PyUnicode_DecodeUTF8(text.data(), static_cast<Py_ssize_t>(text.size()), "replace"));
}

// Those of the claim's blocks that `numbers` names. It may name far more than fit in memory.
inline std::vector<uint64_t> to_blocks(const Claim& claim, const py::iterable& numbers) {
  std::vector<uint64_t> own = claim.blocks();
  if (PyRange_Check(numbers.ptr()) != 0) {
    std::erase_if(own, [&](uint64_t block) { return !numbers.contains(block); });
    return own;
  }
  std::ranges::sort(own);
  std::set<uint64_t> named;
  for (const py::handle number : numbers) {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    if (const uint64_t block = to_unsigned(number, "a block"); std::ranges::binary_search(own, block))
      named.insert(block);
  }
  return {named.begin(), named.end()};
}

inline AcceptRequest to_accept_request(const std::string& tag, py::handle blocks) {
  return blocks.is_none() ? AcceptRequest{tag} : AcceptRequest{tag, to_unsigned(blocks, "blocks")};
}

// One buffer, or a list or tuple of them.
class Buffers {
 public:
  Buffers() = default;
  // `open` is PythonBuffer::to_send or PythonBuffer::to_fill.
  Buffers(py::handle object, PythonBuffer (*open)(py::handle)) {
    if (!py::isinstance<py::list>(object) && !py::isinstance<py::tuple>(object)) {
      buffers_.push_back(open(object));
      return;
    }
    for (const py::handle part : object) buffers_.push_back(open(part));
  }

  template <typename Byte>
  std::vector<std::span<Byte>> parts() const {
    std::vector<std::span<Byte>> spans;
    spans.reserve(buffers_.size());
    for (const PythonBuffer& buffer : buffers_) spans.push_back(buffer.bytes());
    return spans;
  }

  auto begin() const { return buffers_.begin(); }
  auto end() const { return buffers_.end(); }
  size_t count() const { return buffers_.size(); }
  size_t size() const {
    size_t sum = 0;
    for (const PythonBuffer& buffer : buffers_) sum += buffer.bytes().size();
    return sum;
  }

 private:
  absl::InlinedVector<PythonBuffer, 1> buffers_;
};

// A bytes object that the library fills in place before Python sees it.
class NewBytes {
 public:
  // Checks `size` first, so that a mistaken one is not reported as a lack of memory.
  NewBytes(uint64_t size, uint64_t limit) {
    if (size > limit) throw py::value_error(fmt::format("cannot read {} bytes: the most is {}", size, limit));
    object_ =
        py::reinterpret_steal<py::object>(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size)));
    if (!object_) throw py::error_already_set();
    bytes_ = {reinterpret_cast<std::byte*>(PyBytes_AS_STRING(object_.ptr())), size};
    if (size >= 2 * kHugePage) prefer_huge_pages();
  }

  std::span<std::byte> bytes() const { return bytes_; }
  const py::object& object() const { return object_; }

 private:
  static constexpr size_t kHugePage = 2 << 20;

  // Faulting in fresh small pages takes longer than the read itself.
  void prefer_huge_pages() {
    void* start = bytes_.data();
    size_t size = bytes_.size();
    std::align(kHugePage, kHugePage, start, size);
    madvise(start, size / kHugePage * kHugePage, MADV_HUGEPAGE);
  }

  py::object object_;
  std::span<std::byte> bytes_;
};

}  // namespace tenure::python
