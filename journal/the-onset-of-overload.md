# The onset of an overload, and the moment that a pool runs out

**Problem.** With [the rules against collapse](one-rule-for-lateness.md), `overload.toml` had still collapsed twice while it filled, its holdings dipped to 89% as an overload began,
and a newcomer got 89% of its share. The lead was that a swamped worker's ceiling followed its own losses down.

**Method.** A quarter of that load on the simulated clock: `placement_speed FILE 150 --packets 70000 --reserve --shared-packets N`. With 20,000 packets a second for all workers the phase
`overload` is one. With 8,000, `filling` has little to spare. All figures are of single runs, and take p99s are in ms.

## The lead was mostly wrong

| The swamped worker's ceiling | Overload | Least held | The newcomer's part of its share |
|---|---|---|---|
| 15/16 of its blocks, shared with that from refusals | 1,013 | 89% | 1.01 |
| The same, kept apart | 1,033 | 89% | 0.85 |
| 15/16 of its share | 1,019 | 89% | 1.02 |
| 63/64 of its share | 926 | 89% | 1.00 |

Fewer spare victims gave 976 and 89%, fewer turns 987 and 91%, and renewing crumbs 973 and 89%. So I printed every worker's state each 90 ms.
A worker had blocks on eight devices, and 0.2 s into the overload **6.6 of its devices were late**. With lateness switched off the row was 54 and 95%.

## The median was a second behind

Most of a worker's devices are asked once or twice a second, and only waits that had ended counted. So as all waits rose together, each device in turn was overdue against the others' old figures.
Probes and second attempts then fed the queue.

| Congestion is the median, or if more | Overload | Least held | Filling |
|---|---|---|---|
| Nothing more | 1,019 | 89% | 983 |
| The longest wait of any device, up to 16 ms; up to 50 | 278; 183 | 92%; 94% | 898; 386 |
| The second longest | 361 | 92% | 567 |
| The second longest of prompt devices, with present waits up to 16 ms | 161 | 94% | 514 |
| **Up to 50 ms** | 89 | 95% | 380 |
| Up to 500 ms | 88 | 94% | 320 |

In the last column all but the first row also swamp a worker only under a share. **The price:** two devices that die together are late after 150 ms, and not 4.

## Shares bind too late to keep workers at home

A share binds only after a refusal, a record and a round of figures. For those 0.3 s the pool was full and every worker tried every device.

| A worker stays at home | Filling | If it can be swamped with no share |
|---|---|---|
| While a share binds | 380 | 215 |
| Or after a lost race on a tight device | 100 | 57 |
| Whenever it has figures | 3.5 | 18 |

The last evicts beside room. "Under 1/32 is free" did so too, in 2 of 1,000 seeds of `--many-devices --only-full-pool`: the figures were of a pool that had since been emptied.
So the rule is that **others are taking the last 1/32**, by figures that still stand and that the worker's own claims and releases do not contradict.

## What is left of being swamped

On real processes and 12 cores, a ceiling of 15/16 of the share held 85 to 96% of the pool through the overload. With 63/64 it held 95 to 97%, and with the whole share 95 to 98%. So the margin is deleted.
In the first of those runs reserves grew to 4.2% of the pool, since a worker whose figures had lapsed guessed its cap. It now keeps the last one; that change is in the other two runs.

A swamped worker now only keeps to its last share, and keeps spare victims. Without even that, real runs held 94 to 97%, and with 12,000 packets the simulated one held 91% against 94%, and had timeouts. So it stays.

## On real processes

All of `overload.toml` on 12 cores of a busy machine, 3 of them for devices. Old and new took turns, and the new is cc20ac64. The old code collapsed for 2 to 3 s while filling in two of these runs.

| | Before | After |
|---|---|---|
| Take p99 while filling, ms | 74; 1,707; 849 | 1.2; 1.1; 5.7 |
| Packets an insert then | 1.23; 2.42; 1.86 | 0.95; 0.95; 0.97 |
| The least held in the overload's seconds | 92%; 92%; 93% | 93%; 95%; 93% |
| Take p99 in the first second after it, ms | 86; 10; 1,211 | 208; 54; 1,342 |
| In the second | 2.3; 1.2; 20 | 2.5; 1.4; 57 |

**The aim of holding 95% throughout is missed** in two runs of three, by two points, though most seconds have 95 to 97%. The slowest inserts of the overload still take 7 to 10 s, since the newest go first.

One device of four, by `link_faults.py --shape 32x4x2` on 16 cores. Take p99 was 2.5 to 3.4 ms before each fault:

| It lags 20 ms | 100 ms | 300 ms | 1.5 s | It loses a fifth of its packets |
|---|---|---|---|---|
| 2.6 | 2.4, 3.2 | 2.8 | 2.8, 2.9 | 2.7 |

So the earlier 6.6 ms did not repeat. The old code was not run beside these, and it may only have been the machine.

## Open

- With 12,000 packets a second the simulated pool serves seven eighths of what is asked, and drains its backlog 2.3 s after the overload. But its newcomer has only a quarter of its share after 5 s.
- On 6 cores, 24,000 inserts a second are already too many. Four runs, with and without the swamped state, held at least 84 to 93% and did not collapse. None had recovered 5 s after the overload.
- In one run of `half-reboot.toml` whose cores were 40% stolen, the hosts that came back raced for 10 s, and a third of the CASes missed.
