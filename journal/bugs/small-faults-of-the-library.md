# Small faults of the library

Models found each.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A permit outlived `put_back`, and its store changed the hand-over | That way of ending a claim wrote no tombstones | It writes them | `test_a_permit_ends_as_its_claim_is_put_back` |
| `writev` and `readv` took lengths whose sum wraps | The sum was unchecked | It is a bad argument | `capi_test.c` |
| `buffer()` might loop under a periodic signal, on kernels that undo an interrupted `fallocate` | Read from the kernel's history, and never seen | Signals are held off meanwhile, so Ctrl-C waits for it | None: it needs such a kernel |

Not yet tried: a `timedelta64` of nanoseconds counts as seconds, a worker with no `getrandom` aborts with no message, and where `pwrite` fails a dropped claim's permit works until the device has heard. `tests/python/test_open_library.py` and `tests/commands/test_own_side_failures.py` show them.
