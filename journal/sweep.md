# The sweep

**Problem.** The table has no index by owner, so freeing a fenced host's blocks means finding them among 4 million words (32 MiB at 8 TiB). The
promise is 10 s. The aim was 50 ms for one host of 60,000 blocks, and 250 ms for twenty.

**What was built.** One pass serves all fenced heads. It skips empty segments, goes first to those whose home names a fenced head, and has four
chunks of 64 segments in flight. Each manager starts at its own offset, and a pass ends when the device's count of the words reaches 0.

**Measured** with `build/test/control_speed sweep`: 64 hosts of 60,000 blocks (92% full), TCP on loopback, the `switched` latency, 32 AMD EPYC
cores. Fence to free by the device's clock, median of 7, in ms. The machine was busy with other work, at the load shown, so differences of less than
about a half are noise.

| Blocks lie | Hosts | As built | One manager | One chunk in flight | No early end |
|---|---|---|---|---|---|
| In whole segments, with homes | 1 | 11.5 | 6.3 | 5.8 | 6.6 |
| | 20 | 53.8 | 64.3 | 40.4 | 30.1 |
| In whole segments, no homes | 1 | 16.4 | 23.0 | 15.4 | 10.1 |
| | 20 | 27.2 | 41.1 | 31.2 | 33.3 |
| Some in every segment | 1 | 17.5 | 28.8 | 17.4 | 15.6 |
| | 20 | 90.7 | 124.0 | 97.7 | 92.2 |
| Load average at the start | | 109 | 73 | 55 | 39 |

The worst single runs as built were 22 ms for one host and 94 ms for twenty, so both aims are met in every layout.

- **A second manager helps** where the whole table must be read: 17.5 ms against 28.8.
- **Homes help one host** (6 to 12 ms against 10 to 23) and not twenty, whose time is the 1.2 million CASes.
- **Wrong guess: that pipelining would matter.** On loopback it does not. It stays because each of the 128 chunks otherwise waits out two round trips, which
  on a real network add up; that was not measured.
- **The early end does not shorten the time to free.** It only spares the device reads after the last block. In the unit test, two sweepers that asked for the
  count after their CASes were answered read 3,072 segments of 2,000. Asking on the heels of the CASes brought that under 3,000.

**The sweep mark is not trusted.** The first version looked for incarnations above a head's mark. But any live host may raise a mark, and one raised too
early would hide blocks for good. Sweepers now go by the device's count alone, and raise the mark only after reading a count of 0.

**Agents as the last resort.** With no manager, agents must notice a fenced head. Reading all the head records is 128 KiB at 1,024 heads, so each looks at a
random phase, every 1 to 4 s by the size of the cluster. It then looks again after 250 ms, and joins in only if the count is not falling fast enough to
end within 2 s. That keeps 200 rebooted hosts from each scanning the table behind a manager that is nearly done.

With 1,024 idle hosts the device used 41% to 44% of one core (`control_speed idle`). I blamed the scans, and had managers publish "nothing awaits a sweep" so
that agents read 8 bytes instead. It stayed at 38% to 43%. A profile showed why: about 26 points are the bulk threads polling for 200 µs after each request of
any size, and the thread that serves 5,120 beats a second takes 10. That is 3% of the device's 14 threads. The published word stays for the 32 MiB/s of
traffic that it saves.

On separate machines that rule made a herd at 1,024 hosts: see [scaling out](scale-out.md#every-agent-came-to-help).

## A device that keeps restarting

The long test that kills a device 200 times amid fences failed now and then: a claim was refused as `full`. I suspected placement, which had just
changed. A trace of six such refusals showed that each was true, because two fenced incarnations were still unswept.

A manager learnt that its link had broken only at its next poll, up to 100 ms later, and until then no device could ring it. A device that lived for about
that long could go through two fences unheard. A broken link now ends the wait. With twelve copies of the test at once, 9 runs of 48 failed before, and 0 of 72 after.

## Agents that only look

On 82 machines, 208 of 1,024 hosts lost power over 13 s and came back. Fourteen devices were swept within 3.3 to 7.5 s of each fence, and two took 11.1 and 11.9 s, which breaks promise 4.
The two managers, of 2 cores each, needed about 2 s for a pass over 16 tables. On those two devices a fence grew 5 s old, so the managers stopped saying that they coped.

One of the two sent 17 MB/s before the fault, about 60 while the managers swept, and then 130 to 140 for the rest of the sweep, which is all that its tunnel could carry. The managers' next pass there took 10 s.
The lots had limited how many agents *sweep*, but every agent first loaded 128 KiB of head records, twice, and a rebooted one did so every half second. So the call for help was what kept the work from being done.
That cause is inferred from those rates and from the code. The agents' own loads were not recorded.

| Option | Verdict |
|---|---|
| Managers never call for help while they make headway | No. A manager on a thin link makes headway for minutes |
| Agents draw the lot before they load | No. The odds need the number of living agents, which is in the records. Fixed odds of 8 in 1,024 would leave a lone survivor idle |
| An agent that helps sets the managers' `tended` | No. On a slow path that word counts for up to 30 s, and would hold off the very agent that set it |
| **A hint of its own, which one agent in 250 ms wins by CAS** | With 200 agents and no manager, on the simulated clock: 32 MB loaded in 4 s and nothing swept before; under 5 MB, and swept, after |

The run on 82 machines was not repeated.
