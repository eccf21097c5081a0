// Lists of claims, as claim_many and release_many take and return them.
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

// Each item is a Claim, or the exception that its claim would have raised.
inline py::list to_list(const SharedWorker& worker, std::vector<Result<Claim>>& outcomes) {
  py::list list(outcomes.size());
  for (size_t index = 0; index < outcomes.size(); ++index) {
    Result<Claim>& outcome = outcomes[index];
    list[index] = outcome.ok() ? py::cast(BoundClaim(worker, std::move(outcome.value())))
                               : to_exception(outcome.error());
  }
  return list;
}

// It keeps the claims alive while the GIL is released, whatever another thread does to the caller's list.
struct HeldClaims {
  explicit HeldClaims(const py::iterable& given) : items(given) {
    claims.reserve(items.size());
    for (const py::handle item : items) {
      if (py::detail::make_caster<BoundClaim> caster; !item.is_none() && caster.load(item, false)) {
        claims.push_back(static_cast<BoundClaim&>(caster).claim.get());
      } else if (PyExceptionInstance_Check(item.ptr()) == 0) {
        throw py::type_error(fmt::format("release_many takes claims, not {}", Py_TYPE(item.ptr())->tp_name));
      }
    }
  }

  const py::tuple items;
  std::vector<Claim*> claims;
};

}  // namespace tenure::python
