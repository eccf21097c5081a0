// A caller's memory, which a link may use in place of copies of its own.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>

#include "core/base/bytes.h"

namespace tenure {

// The link may use it on any thread, until it delivers the request's reply, closes or is destroyed, or until
// the loan is revoked.
struct Loan {
  const void* lender = nullptr;  // names it for Link::revoke
  // The rest of the request's payload, end to end.
  absl::InlinedVector<ByteView, 1> body;
  // For the reply's payload, if that fills it exactly. ReplyView::placed says whether it is there. A link
  // that breaks may leave a part of the payload, and zeros, but never a byte that failed its check.
  absl::InlinedVector<std::span<std::byte>, 1> place;
  // Optional, and must not throw. It runs on the thread that has the bytes in its cache: once the whole body
  // has been read, or the whole payload placed. It never runs after the loan has ended, and may be destroyed
  // on that thread.
  std::function<void()> on_moved;
  // The device should copy it itself, if it still can: see Link::reach. The request is a load or store of one
  // range. A store that is revoked may then land only in part.
  bool direct = false;
};

size_t size_of_all(const auto& parts) {
  size_t size = 0;
  for (const auto& part : parts) size += part.size();
  return size;
}

}  // namespace tenure
