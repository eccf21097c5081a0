# A negated tensor changed its sign, and a slice of a freed one crashed

- **Found by** a model, with PyTorch 2.13.
- **Cause.** PyTorch's DLPack export drops a lazy negation, and adds a slice's offset even to a null pointer.
- **Fix.** The binding refuses a tensor whose `is_neg()` is true, or whose bytes do not lie in its `untyped_storage()`.
- **Cost.** Four more Python calls for each tensor, not timed.
- **Tests.** Two in `tests/python/test_bad_buffers.py`. Before, one failed and one crashed. They use stand-ins for PyTorch.
