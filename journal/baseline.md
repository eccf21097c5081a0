# The baseline

Later versions are measured against commit `12d02de208ec659822d47ac53f46e8502aacce1b`, tagged `baseline`: the first that ran the
example workloads with every promise held and had tests of promises 1 to 7.

It is not a naive first version. The parts were written side by side for the whole design, so it already has the shared-memory
transport, leased homes, extents and several devices. Nothing in it had been profiled on a quiet machine.
