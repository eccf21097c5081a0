#include "client/cache/call.h"

#include "core/base/owning_process.h"

namespace tenure::cache {

bool Call::is_interrupted() {
  Call* const call = innermost_;
  if (call == nullptr) return false;
  if (!call->interrupted_ && call->options_.interrupted)
    call_back([call] { call->interrupted_ = call->options_.interrupted(); });
  return call->interrupted_;
}

void Call::call_back(const std::function<void()>& callback) {
  // That code may switch to another greenlet, which takes over this stack's addresses.
  Call* const call = std::exchange(innermost_, nullptr);
  const OwningProcess process;
  try {
    callback();
  } catch (...) {
    if (call != nullptr && !std::exchange(call->interrupted_, true)) call->thrown_ = std::current_exception();
  }
  innermost_ = call;
  if (call != nullptr && !process.is_this()) throw Forked();
}

}  // namespace tenure::cache
