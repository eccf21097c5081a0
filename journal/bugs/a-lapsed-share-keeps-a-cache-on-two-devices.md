# A lapsed share kept a cache on its own two devices

- **Found by** the simulation, with `--many-devices`: "was refused 3 blocks, which d8 had free throughout".
- **How it showed.** 1.1 s after the last manager had ended, an insert asked two full devices of eleven and was refused, though others had room.
- **Cause.** Since 10a603bc, a worker that evicts shuns other devices while the pool is contested, unless the figures show room there. The pool counts as contested for 5 s after a share lapses, since figures lapse in an overload too. With no figures, every other device was shunned.
- **Fix.** With no figures it shuns only if its round trips take over 2 ms, as they do in an overload.
- **On such a link** it still evicted beside room for those 5 s. The share now ends with the last manager: see [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md).
- **A wrong guess.** The recent changes to shares and quotas were suspected. The rule is older than they are.
- **Test.** `LapsedFigures` in `figures_test.cc`.
