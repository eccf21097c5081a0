# A `c_void_p` was stored as the value

- **Found by** a model, as a tester of 0.6.0. A set of `array.ctypes.data_as(c_void_p)` succeeded, and stored the 8 bytes of the address.
- **Cause.** [The check for pointers](ctypes-pointers-are-stored-as-data.md) left this type out on purpose, as a plain number. But it is how ctypes names a tensor's memory, and the reference promises a `TypeError`.
- **Fix.** It is refused like the others. To store an address, use an integer type.
- **Test.** `test_a_ctypes_pointer_is_refused_wherever_it_lies`.
