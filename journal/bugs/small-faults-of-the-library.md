# Small faults of the library

Models found each.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A permit outlived `put_back`, and its store changed the hand-over | That way of ending a claim wrote no tombstones | It writes them | `test_a_permit_ends_as_its_claim_is_put_back` |
| `writev` and `readv` took lengths whose sum wraps | The sum was unchecked | It is a bad argument | `capi_test.c` |
| `buffer()` might loop under a periodic signal, on kernels that undo an interrupted `fallocate` | Read from the kernel's history, and never seen | Signals are held off meanwhile, so Ctrl-C waits for it | None: it needs such a kernel |
| A `timedelta64` of 500 ns was 500 s | As a float it gives its count, for the units that Python's `timedelta` lacks | It is refused, as `timedelta` is | `test_times.py` |
| A worker aborted with no message where a sandbox refused `getrandom` | libsodium aborts then | Keys come from `getentropy`, so `connect` raises and names the cause. A sandbox that refused the call from the start, where libsodium read `/dev/urandom`, must now allow it | `test_own_side_failures.py` |
| Where a sandbox refused `pwrite`, a dropped claim's permit worked until the device had heard | A drop cannot report that its tombstone was not written | `permit()` raises there. A drop that waits for the device was rejected, since destructors and the garbage collector make drops | `test_no_permit_is_issued_that_a_drop_could_not_end` |
