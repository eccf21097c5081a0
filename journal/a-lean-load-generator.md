# A load generator that stays out of its own figures

Latency runs from the moment a call was due, so whatever the generator does late or slowly is charged to the system.
The `noop` target measures that alone. All figures here are from a 32-vCPU virtual machine that other work kept busy
(load average 28 to 45), so the tails say little; CPU time for each operation and medians are steadier.

## Timer slack

`single.toml`'s first phase at 50,000 calls a second, `--target noop`, three alternating runs of 3 s:

| Timer slack | Lateness p50, µs | p99, µs |
|---|---|---|
| 50 µs, Linux's default | 97, 106, 97 | 889, 1,135, 723 |
| 1 ns | 57, 68, 55 | 550, 1,177, 938 |

One `prctl` takes 40 µs off every median. What is left is the time to wake a sleeping process in this machine. Spinning
would remove it, but 128 workers cannot spin on 32 cores.

## Cost for each operation

`single.toml` at depth 64, one run of 4 s each, with the first whole version of the library:

| Target | Operations/s | Workers' CPU for each |
|---|---|---|
| `noop` | 74 million | 0.28 µs |
| `echo` | 16 million | 0.88 µs |
| `tenure` | 1.8 million | 6.2 µs |

So the generator is not what limits a closed loop. What keeps it small:

- A callback only notes the time and queues 16 bytes. Calls that are due go out before any answer is looked at.
- A claim is an index into tables that are sized and touched before the run, and each callback fits inside its
  `std::function`.
- Each worker writes its own histograms, in shared memory so that a kill loses none. Those for single seconds form a ring
  of 16, which the conductor empties behind the workers.
- Whether a refusal had room needs the sum of all holdings. The conductor publishes that every 5 ms, and a worker sums
  for itself only if the published figure says that there was room.

Arrivals are seeded anew for each second. A Poisson stream has no memory, so this changes nothing in it, and a worker
that restarts 25 minutes into a soak gets the same calls without replaying those it missed.

## Wrong guesses

**That `-O0` was harmless for the file that parses arguments.** It saved compile time. But the linker keeps the first copy
of each template, and that file came first: a profile showed `time_point::time_since_epoch`, out of line, at 1% of all
samples. The file is now optimized like the rest.

**That starting processes cost nothing.** With 400 hosts on 128 TiB, start-up took 12.2 s, and 42% of the conductor's
time was `fork` copying page tables; the audit, with its 4 bytes a block, runs in that process. With `vfork` it took 3.0 s.

**That children could share our process group.** When the shell that had started three soaks exited, all three lost a
paused agent to SIGHUP. The kernel hangs up on a process group that becomes orphaned while a member is stopped. Each process
now has a group of its own. A session of its own would also do, but Linux then schedules each session as one, and the
audit's low priority would mean nothing.
