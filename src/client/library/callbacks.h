// Runs a program's callbacks on the current thread. A callback may make a call whose own callback is due at
// once, so a chain of them must run in a loop, or it would overflow the stack.
#pragma once

#include <absl/functional/any_invocable.h>

namespace tenure::library {

using UserCallback = absl::AnyInvocable<void()>;

// How many callbacks, of any worker, this thread is inside.
unsigned callback_depth();

// Runs it and destroys it now.
void run_callback(UserCallback&& callback) noexcept;

// The same, but if this thread is inside a callback, only once that has returned.
void run_callback_unnested(UserCallback&& callback);

}  // namespace tenure::library
