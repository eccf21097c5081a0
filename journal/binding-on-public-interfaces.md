# A binding on public interfaces

**The problem.** Version 0.4.0 did not compile for Python 3.12, as a model found. Three of its fixes had each reached into another library.

| Need | Was | Is |
|---|---|---|
| [Calls may end out of order](bugs/evict-that-switches-greenlets-crashes.md) | Emptying pybind11's private list of calls, and patching its records | `functions.h` dispatches the calls. pybind11 only converts values and holds classes |
| [A daemon thread must not unwind at exit](bugs/daemon-thread-crashes-at-exit.md) | Two functions that glibc no longer declares, around every call | The linker wraps the C++ ABI's personality routine, which sleeps on a forced unwind. A call costs nothing |
| [A task must wake with no Python code between](bugs/aio-hangs-at-exit-after-a-signal.md) | A future's `_callbacks` | A subclass of `Future`, whose native `add_done_callback` notes the task |

**Rejected without a trial.**

- Following pybind11's list from version to version. In 3.1 it is a private static.
- `pthread_cleanup_push`. Its handler runs only after the inner frames have been unwound.
- Parking threads from `atexit` with a signal. One might hold a lock that the exit needs.

**Measured** over TCP, three runs in turn with 0.4.0, on two cores of a busy machine. The new build had other changes too.

| | 0.4.0 | Now |
|---|---|---|
| `claim.size`, ns | 283, 304, 165 | 54, 119, 63 |
| `take`, median ns | 200, 501, 200 | 181, 281, 181 |
| `claim`, median µs | 55, 59, 52 | 51, 27, 55 |

**Tests.** Those of the three fixes are unchanged. `make newest-python` runs them under Python 3.14 and pybind11 3.
