# Some ctypes pointers were stored as data

**Found by** a model that followed the other models' leads.

**How it showed.** An array of `c_wchar_p`, and a packed structure, a union or a derived structure with a `py_object`, were stored as addresses, with no `TypeError`.

**Cause.** The binding looked for pointers in the buffer's format. It did not know `Z`, and ctypes leaves those fields out of the format altogether.

**Fix.** For a ctypes object, or a `memoryview` of one, it also walks the type. `c_void_p` is a plain number to ctypes, and stayed one [at first](void-pointer-was-stored-as-the-value.md).

**Cost.** Some look-ups of attributes for each ctypes buffer. Other buffers pay one comparison.

**Test.** `test_a_ctypes_pointer_is_refused_wherever_it_lies`.
