# A test lost its ports between `down` and `up`

**Found by** a full CI run, in which `test_a_device_is_drained_and_removed_under_load` failed once: its second `up` was refused, because another test's cluster had the same ports.

**Cause.** `down` ends a cluster's reservation, as documented, and the refusal was right. Thirty tests make clusters side by side, so each second in which a port is
neither bound nor reserved gives the others a small chance to draw it. About twenty tests have such a gap. So does every pool from `tenure init`, and each device from `device add`
with no `up` running.

**Fix.** The harness lists a test's ports in a reservation of its own, which lasts until the test ends (`tests/harness/ports.py`). No assertion, limit or product code changed.
A gap of milliseconds remains between the end of `init` or `add` and that list. **Cost:** none.

**Shown by** hand, in a private `/dev/shm` with all but a dozen ports reserved: after a `down`, a second cluster drew two of the first's ports in both tries without the list,
and none in two tries with it. No test in the suite does this, since it would test only the harness.
