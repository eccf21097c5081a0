# A tensor with no memory crashed the process

**Found by** a model that tried other systems' public bug reports on Tenure.

**How it showed.** `write` and `read_into` died of SIGSEGV on a DLPack tensor with a shape and a null pointer, which is how PyTorch exports freed, fake and zero tensors.

**Cause.** Nothing checked the pointer.

**Fix.** It is a `ValueError`, unless the tensor is empty. It costs nothing.

**Test.** `test_a_tensor_with_a_shape_but_no_memory_is_refused`.
