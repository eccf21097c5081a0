# A closed mapping redirected other buffers

- **Found by** a model that tested what Tenure assumes of outside things.
- **How it showed.** After `share_memory` of a NumPy array, its `mmap` could be closed. Arrays that later lay at those addresses were written from, and read into, the closed file.
- **Cause.** The binding held a buffer of the array, but `numpy.ndarray(buffer=)` holds none of the mapping.
- **Fix.** It follows `base` and `obj` to the `mmap`, and holds a buffer of that. Memory that leads to no `mmap`, as a tensor's or a ctypes array's, is checked as before but stays ordinary: nothing can keep it mapped.
- **Cost.** Such memory is copied twice. Its user can share the `mmap` itself instead.
- **Tests.** Two in `tests/links/test_buffer_lifetimes.py`, which failed before.
