# Placement by marks

**Problem.** Caches grow until they are refused, so real pools sit at 95 to 100%. There the [leases on segments](placement.md) fell apart. Every
worker ranked the same stale picture and raced for the best segments, each free block cost a 4 KiB read, and 512 workers wanted more homes than a
2 TiB pool has segments. [The last blocks](the-last-blocks.md) records the patches that this had drawn.

## How the designs were compared

`build/test/placement_speed` runs a workload's calls through the real claimer against real devices, on a simulated clock with a fixed round trip.
Nothing queues in it, so it counts what placement costs in round trips, and a run repeats exactly. It cannot show CPU, and that misled me twice
(see below). The workloads that I designed on are in [placement/](placement/), with `rack`, `runs`, `prompts`, `small-pool` and the first three
phases of `network-day`. I also looked at `untuned/wide.toml` and `untuned/shelf.toml` while designing, so they no longer count as untuned for placement.

All the new designs read an exact list of free blocks, 16 bytes for each, and share the code for runs and refusals. They differ in how workers keep
apart. [other-designs.patch](placement/other-designs.patch) has them, against the commit that last changed it; `PLACEMENT=NAME` chooses.

| Design | Workers keep apart by |
|---|---|
| Leases (before) | A lease on each segment that they use |
| `random` | Nothing but chance: each search starts at a random rank |
| `areas` | Who they are: each starts at a rank that follows from its head and slot, and reuses its own releases |
| **`marks`** | A bit on each block that they mean to claim, which the list leaves out |
| `device` | A yardstick only: the device picks and claims the blocks of scattered claims |

The p99 of grants in round trips, and the share of CASes that failed, in one run each:

| Workload, round trip | Leases | `random` | `areas` | **`marks`** | `device` |
|---|---|---|---|---|---|
| 512 workers, 95%, 150 µs | 3.0; 0.3% | 4.0; 5.9% | 4.0; 5.3% | 1.0; 0.04% | 1.0 |
| The same, 98% | 5.0; 0.2% | 4.0; 11% | 4.0; 10% | 1.7; 0.04% | 1.0 |
| The same, over-asked; refusals in brackets | 9.0 (8.0); 9% | 4.0 (1.0); 11% | 4.0 (1.0); 11% | 2.0 (1.0); 0.9% | 1.0 (1.0) |
| `network-day` pages, 97%, 1 ms | 1.0; 0.05% | 3.8; 3.1% | 4.0; 4.5% | 1.0; 0.06% | 1.0 |
| The same, 100% | 5.9 (5.6); 3.1% | 4.0 (5.0); 11% | 4.0 (5.0); 12% | 3.0 (3.0); 2.7% | 2.0 (2.0) |
| Evicting on 4 devices, a whole insert, 150 µs | 44; 13% | 11; 5.6% | 11; 5.2% | 10; 1.8% | 31 |
| `prompts` tight, small claims, 300 µs | 8.0; 2.2% | 4.0; 2.5% | 4.0; 2.7% | 2.9; 0.2% | 1.0 |
| `rack`, small claims, 150 µs | 1.0; 0.00% | 1.0; 2.6% | 2.0; 2.7% | 1.0; 0.2% | 1.0 |

The exact list alone cures the worst cases. But without marks, candidates that a worker keeps for 30 ms are taken by others several times in a hundred,
and that is the p99. Fixed areas did no better than chance, because demand is uneven and free blocks do not appear where the demand is. Marks cost
one more request for each search. A device that picks saves one round trip at the brim, and is worse for evicting caches, since it gives what one has
just freed to whoever asks next.

## What went wrong with marks

- **Ranks must count unmarked blocks.** The first list was indexed over all free blocks, and skipped the marked ones. Once half were marked, most
  searches slid to the same first unmarked block, and the p99 was 300 to 1,500 round trips. So the device counts marks by segment.
- **Lapsed marks must leave the counts.** Otherwise the device showed none unmarked with thousands free, and everyone searched from rank 0. Each load of
  the room now tidies 16 segments.
- **A cap for each worker cannot suit both 30 workers and 500.** With a cap of 1/32 of the unmarked blocks, 512 workers mark nearly everything. Now
  each takes its wish times the share that is still unmarked, which settles by itself for any number.
- **Marks outlived their use.** Workers that had filled a pool at full speed left 330,000 blocks marked for 2 s. The faster a worker claims, the sooner its marks now lapse.
- **Small claims starved larger ones of the same worker,** by taking what had been found for them. Serving waiters in turn cut the p99 of
  9 to 48-block claims at the brim from 6.4 round trips to 4.
- **Moving between devices cost a search each time,** and at 97% one claim in twenty paid it. A worker now reads ahead on the new device while it uses up the old one's candidates.

## Refusing

Giving way needs proof of a rival *after the claim began*, or a worker would be refused the very blocks that another had just released for it. That used to take
two looks. The device now says how long ago another party was at work, and work that was answered before the claim began is a whole round trip old. So
anything younger than half a round trip is proof, in one look. Searches count as work; before they did, a flood of refused workers changed nothing, saw no
rivals, and raced for each released block.

With one line for all, every worker that looked within a round trip crossed it together. Each look now draws its line between 0.05% and 0.1%.

At the brim a claim that loses a race is refused, and does not search again. On `network-day` at 100% this took the p99 of pages from 4 round trips to 3.
Keeping releases for 30 ms instead of 5 changed little and left more of the pool unused. Keeping none made an evicting insert 30 round trips instead of 11.

A lost race is not by itself proof of a rival: the block may have been an old candidate. The test that claims the last blocks as soon as rivals stop caught that.

## A scattered claim stays on one device

A claim that spanned devices would be fenced, lost and given in parts, and every handle would need several tenancies. The claims that gain are those
of more than a device's free room, which a caller can split. So such a claim is refused as `fragmented`, with a message that says to ask for less.

## Waiting

A waiting claim polls, since a load is all that hardware offers. Only two of a worker's claims try, about 30 times a second, however many wait. An event from
the device would answer up to 50 ms sooner, but would wake every waiter for each release.

## What the model hid

- **Proof of a rival is rare on a fast link.** Half of the shortest round trip on loopback is 10 µs, and one of 16 devices sees a request every 100 µs. So most
  refusals asked all 16 devices, and 32 cores could not keep up. A worker that has met a rival within 50 ms now trusts its recent looks.
- **A backlog.** Marks of 5 ms lapsed before their CASes arrived, and each reply walked every waiting claim. Marks now last four of the latest round trips more, and the queue is served from its front.
- **One thread for each device.** The benchmark gave each of four devices one thread, which `prompts.toml` saturates with either placement.
- **Fair shares.** One refused claim of 11,000 blocks makes the managers keep that much room, and busy hosts' small claims are then refused with over 1% free.
- **An evictor that does not wait for its release** was refused on another device, and lost what it had freed. The simulation found it, in 6 seeds of 5,000. Its claim now
  goes to where it is releasing, which costs an insert about one more round trip at the p99 than the table shows.
- **Late arrivals drained the last blocks.** A claim that came during another's look could not be refused by it, and was served from it. In a flood, four CASes in five
  failed; now it is one in a hundred, in the model with a round trip of 1 ms.

## On a real machine

Version 0.2.0's manual compared the code at about `52018a5` with version 0.1, and [one search](one-search.md) has since replaced it. In the same runs, once each, the other designs gave these p99s on `untuned/throng.toml`, in ms, with the
share of CASes that failed. `marks` is the median of three.

| Phase | `echo` | `random` | `areas` | **`marks`** | `device` |
|---|---|---|---|---|---|
| 95% | 0.35 | 0.62; 6.6% | 0.65; 7.3% | 0.49; 0.00% | 0.43 |
| 98% | 0.32 | 0.74; 12% | 0.71; 12% | 0.56; 0.02% | 0.44 |
| Over-asked, grants (refusals) | 0.33 | 1.8 (0.67); 35% | 4.1 (0.83); 38% | 1.2 (0.63); 16% | 0.44 (0.45) |

A later set, of `aa80e6f` with phases of 1.5 to 3 s, ran on a host that kept the cores waiting for 1 to 52 s in a run. It shows what is still wrong:

| Case: p99 in ms, three runs | Version 0.1 | Marks |
|---|---|---|
| `throng`, 98% | 1.5, 2.3, 1.1 | 5.2, 2.6, 0.76 |
| Over-asked: grants; refusals | 3.7, 1.8, 3.1; 2.7, 1.2, 1.4 | 9.4, 8.5, 2.8; 2.4, 0.77, 0.73 |
| A flood of retries: grants; refusals | 14, 17, 13; 11, 11, 9.3 | 150, 22, 181; 67, 11, 21 |
| `wide.toml`, open loop: runs | 0.67, 0.77, 0.58 | 0.64, 0.46, 0.43 |
| `wide.toml`, flat out: runs | 6.5, 6.2, 6.0 | 75, 82, 78 |
| `runs.toml`: 4 GiB claims refused, of 440 | 3, 0, 1 | 35, 43, 46 |

A flood saturates the machine whatever a refusal costs, since each refused worker asks again at once. A profile put the summaries at about a tenth of the device's time, and showed mostly the
kernel. Releases were as slow as claims, so the time goes in queues; I did not find out why they are longer than in version 0.1. Runs claimed flat out lose races: 5% of CASes fail.

The refusals in `runs.toml` are new since `e9e182d`, which had none. A map after filling shows the small claims tightly packed, and the runs spread over 3,000 segments with about
1,000 empty ones in pieces between them. On a busy machine, neither choosing among fewer places, reading less ahead nor taking marked blocks less readily clearly helped, so none was kept.

## `small-pool.toml` asks for more than its pool

Its 128 workers each want less than one 1 GiB claim, but claim them in bursts of up to eight. Granted everything, they would hold 339 GiB of such claims in a
pool of 256 GiB, beside 134 GiB of small ones. No placement can refuse under 1% of that, and holders that answer requests cannot either. With `burst = 1` the demand
fits. At a fill of 0.7 the benchmark then refuses 57 to 61% of the 1 GiB claims with leases, whose 128 homes spoil half the segments, and 18 to 21% with marks. Holders that answer
requests make it 16 to 19%: the defragmenter clears two places in 350 ms, and 500 such claims come each second. It was left as it was. The file as it stands has 73 to 77% refused, against 86%.

## Size

The aim was half of the old search's 1,291 lines, and it was missed. The worker's part is 931 lines with 12 named constants, where the old had 33, and about as many
plain ratios. The device's summaries add 474 lines. Dropping marks would save under a tenth of the worker's part: most of it is runs, several devices and refusals.
