// Lists of claims and of accesses, as the `_many` calls take and return them.
#pragma once

#include "binding.h"

namespace tenure::python {

inline std::vector<ClaimRequest> to_requests(const py::iterable& sizes, bool contiguous, bool wait) {
  std::vector<ClaimRequest> requests;
  for (const py::handle size : sizes) {
    requests.push_back({to_unsigned(size, "a claim's size"), contiguous, wait});
    if (requests.size() > kMostClaimsAtOnce) break;  // the library refuses them, and there may be no end
  }
  return requests;
}

// Makes a batch's exceptions. Equal ones in a row are one object, since making 65,536 would outlast a
// timeout.
class Exceptions {
 public:
  py::object of(const Error& error) {
    if (last_ == nullptr || last_->failure() != error.failure() ||
        std::string_view(last_->what()) != error.what()) {
      made_ = to_exception(error);
    }
    last_ = &error;
    return made_;
  }

 private:
  const Error* last_ = nullptr;
  py::object made_;
};

// Each item is a Claim, or the exception that its claim would have raised.
inline py::list to_list(const SharedWorker& worker, std::vector<Result<Claim>>& outcomes) {
  py::list list(outcomes.size());
  Exceptions exceptions;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    Result<Claim>& outcome = outcomes[index];
    list[index] = outcome.ok() ? to_object(BoundClaim{worker, std::move(outcome.value())})
                               : exceptions.of(outcome.error());
  }
  return list;
}

// It keeps the claims alive while the GIL is released, whatever another thread does to the caller's list.
struct HeldClaims {
  explicit HeldClaims(const py::iterable& given) : items(given) {
    claims.reserve(items.size());
    for (const py::handle item : items) {
      if (BoundClaim* const bound = Boxed<BoundClaim>::unbox(item)) {
        claims.push_back(&bound->claim);
      } else if (PyExceptionInstance_Check(item.ptr()) == 0) {
        throw py::type_error(fmt::format("release_many takes claims, not {}", Py_TYPE(item.ptr())->tp_name));
      }
    }
  }

  const py::tuple items;
  std::vector<Claim*> claims;
};

// The items of a write_many or a read_many. It keeps their claims and buffers alive, as HeldClaims does.
class HeldAccesses {
 public:
  HeldAccesses() = default;
  // `open` is PythonBuffer::to_send or PythonBuffer::to_fill.
  HeldAccesses(const py::iterable& items, PythonBuffer (*open)(py::handle)) {
    for (const py::handle item : items) {
      const bool listed = py::isinstance<py::tuple>(item) || py::isinstance<py::list>(item);
      const py::tuple fields = listed ? py::tuple(py::reinterpret_borrow<py::object>(item)) : py::tuple();
      if (fields.size() != 3) throw py::type_error("each item must be a (claim, offset, buffer)");
      py::object claim = to_claim(fields[0], "an item's claim must be a Claim");
      items_.push_back({std::move(claim), to_unsigned(fields[1], "offset"), Buffers(fields[2], open)});
      if (items_.size() > kMostClaimsAtOnce) {
        throw py::value_error(fmt::format("one call takes at most {} items", kMostClaimsAtOnce));
      }
    }
  }

  template <typename Byte>
  struct List {
    std::vector<std::span<Byte>> parts;
    std::vector<ClaimAccess<Byte>> items;  // which point into those
  };
  // An item is one access, so that its error holds for all of its buffers.
  template <typename Byte>
  List<Byte> accesses() const {
    List<Byte> list;
    for (const Item& item : items_) {
      for (const PythonBuffer& buffer : item.buffers) list.parts.push_back(buffer.bytes());
    }
    std::span rest(list.parts);
    list.items.reserve(items_.size());
    for (const auto& [claim, offset, buffers] : items_) {
      list.items.push_back(
          {&Boxed<BoundClaim>::unbox(claim)->claim, offset, {}, rest.first(buffers.count())});
      rest = rest.subspan(buffers.count());
    }
    return list;
  }

  size_t size() const {
    size_t sum = 0;
    for (const Item& item : items_) sum += item.buffers.size();
    return sum;
  }

  // For each item, None or its error.
  static py::list to_list(std::span<const Result<>> outcomes) {
    py::list list;
    Exceptions exceptions;
    for (const Result<>& outcome : outcomes)
      list.append(outcome.ok() ? py::none() : exceptions.of(outcome.error()));
    return list;
  }

 private:
  struct Item {
    py::object claim;
    uint64_t offset = 0;
    Buffers buffers;
  };
  std::vector<Item> items_;
};

}  // namespace tenure::python
