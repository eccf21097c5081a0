# Measuring inserts into a full pool

**The problem.** Caches keep a pool full, and the benchmark could not insert as they do. It had no `evict=`, and its reserves worked on one machine only.
It also hid the worst case: a claim that waited for a silent device was counted apart, so a trial whose inserts waited 5 s reported a worst second of 155 µs.
[docs/benchmark.md](../bench/README.md) has the fields.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Which claims are set apart in an outage | Those that went to the device; those made while every device was down | The second. A claim could have gone to another device, so its wait is the library's doing. A release has no such choice, and stays apart |
| How to count packets | A counter in the library's links; `tcpi_data_segs_out` of each socket | The kernel's count. It needs no code in the product, and means the same for `echo` and Valkey. A worker reads it twice a second and when the phase changes. It is 0 over a ring |
| How to compare with 0.2.0, which has no `"replace"` | Two sets of files; files that say `"evict"`, and `--replace` | The option. Both builds then run the very same file |
| How to check a victim's stamp | Read it first, which `evict` cannot wait for; read another claim | One insert in 8 draws another claim, and reads it only if it lies on the same device. The read then shares the write's packet, so checking does not raise `packets_per_op` |
| What `evict` gives when every claim is late | Nothing; the next one | The next one. On one device, a stall of 3 ms would otherwise leave the cache with no victim. It stops scanning once it has seen a late claim on each device where it holds blocks |
| How to show the cache that an outage costs | Count evictions beyond need; sample what is held | The sample, once a second. Machines' samples add up, where their minima would not |

`noop` and `echo` are never full, so they would never evict, and the generator's cost would be missing from the floor. Their workers evict once they hold their part of the pool.

## What went wrong

- **A false alarm of two holders.** With a device wiped and back within 3 ms, a run reported 45 to 83 blocks with two holders. A reserve may serve for a second after its device last answered, and the
  ledger had entered those takes under the new memory. The benchmark now keeps no take from that second, and six such runs passed. No shipped workload wipes that quickly; shrinking the soak to 2.5 s showed it.
- **Shrunken workloads found a real fault too.** `small-pool.toml` refused 72% of its small claims with room, where 0.2.0 refused none. Every promise held, so only the column `refused_with_room` showed it.
