# Headroom for a heap that cannot grow

**The problem.** A failed `operator new` in the worker [ended the process](bugs/failed-mmap-aborts.md). It can come between a CAS and its record, so a worker that unwound
from it could leak blocks or grant them twice.

| Option | Outcome |
|---|---|
| Let `bad_alloc` reach the caller | Tried for 0.4.0. The call's memory was freed under the worker, and the next claim died of SIGSEGV |
| Have each call probe for 16 MiB | Tried for 0.4.0. A drop of 60,000 blocks still aborted, since a drop has no caller to fail |
| Allocate everything before each step's first CAS | Not built. It touches every coroutine and queue, and one forgotten allocation brings the abort back |
| **Set memory aside, and hand it out from a `std::new_handler`** | Chosen. No step ever sees a failure, so none needs a way back |

**How it works.** Before a call begins, the process keeps headroom for it: 2 MiB, and more for each call and block. If it cannot, the call fails and nothing has changed.
A later allocation of the worker's that fails is given 64 KiB of the headroom and tried again. With none left it waits for memory. Outside the library, the handler calls the one that the program had.

The headroom is kept twice over, as a mapping and as pieces of the heap. What is unmapped serves any thread and any size, but not once the limit has been lowered below what the process has.

**Cost.** A few MiB of address space that is hardly touched, and a comparison for each call.

**Found by the tests.** In asyncio, `list.pop` allocates, so a give that had succeeded could raise `MemoryError`.

**Limits.** A program that sets its own handler after its first call replaces this one, unless it calls the handler that it replaced. The kernel's OOM killer gives no warning, so it still ends a worker.

**Tests.** `tests/heap` fails each allocation of a scenario in turn, once and lastingly, through C++, C, Python and asyncio, and also runs under real limits.
