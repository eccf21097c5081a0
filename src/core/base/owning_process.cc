#include "core/base/owning_process.h"

#include <pthread.h>
#include <sys/mman.h>

#include "core/base/system.h"

namespace tenure {
namespace {

using Number = std::atomic<uint64_t>;

// A child finds 0 here. Never unmapped, since a worker may be used during exit.
Number& current_number() {
  static const Mapping& page = *[] {
    auto* made = new Mapping(sizeof(Number));
    madvise(made->bytes().data(), made->bytes().size(), MADV_WIPEONFORK);
    return made;
  }();
  return *page.as<Number>();
}

// This maps the page before any thread could fork meanwhile. The handler is for sandboxes that ignore the
// advice.
[[maybe_unused]] const int kWipingInChildren = [] {
  current_number();
  return pthread_atfork(nullptr, nullptr, [] { current_number() = 0; });
}();

Number last_number = 0;  // which a child inherits, so its own is none of its ancestors'

}  // namespace

OwningProcess::OwningProcess() : current_(current_number()) {
  const uint64_t next = ++last_number;
  if (current_.compare_exchange_strong(number_, next)) number_ = next;
}

}  // namespace tenure
