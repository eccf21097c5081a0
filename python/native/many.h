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
      // The library counts buffers, of which an item may have none.
      if (items_.size() > kMostClaimsAtOnce) {
        throw py::value_error(fmt::format("one call takes at most {} items", kMostClaimsAtOnce));
      }
    }
  }

  // One for each buffer.
  template <typename Byte>
  std::vector<ClaimAccess<Byte>> accesses() const {
    std::vector<ClaimAccess<Byte>> all;
    all.reserve(items_.size());
    for (const auto& [claim, start, buffers] : items_) {
      uint64_t offset = start;
      for (const PythonBuffer& buffer : buffers) {
        all.push_back({&Boxed<BoundClaim>::unbox(claim)->claim, offset, buffer.bytes()});
        offset += buffer.bytes().size();
      }
    }
    return all;
  }

  size_t size() const {
    size_t sum = 0;
    for (const Item& item : items_) sum += item.buffers.size();
    return sum;
  }

  // For each item, None or the first error of its buffers.
  py::list to_list(std::span<const Result<>> outcomes) const {
    py::list list;
    Exceptions exceptions;
    for (const Item& item : items_) {
      const auto own = outcomes.first(item.buffers.count());
      const auto failed = std::ranges::find(own, false, &Result<>::ok);
      list.append(failed == own.end() ? py::none() : exceptions.of(failed->error()));
      outcomes = outcomes.subspan(own.size());
    }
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
