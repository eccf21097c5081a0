# Encrypted links crashed where the kernel had not turned AVX on

- **Found by** a model, under `qemu-x86_64 -cpu Haswell,-xsave`.
- **Cause.** intel-ipsec-mb 1.3 chooses its code by CPUID alone.
- **Fix.** `__builtin_cpu_supports` chooses, which also reads what the kernel has turned on.
- **Cost.** The tests need `qemu-user`.
- **Test.** `tests/links/test_processors.py`. Two of its five processors failed before.
