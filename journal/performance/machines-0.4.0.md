# The figures on separate machines that were published with 0.4.0

## Method

The figures come from virtual machines (AMD EPYC), joined by tunnels that use their cores. An idle round trip takes about 2 ms, and a device's tunnels fill long
before the device does. So a claim's latency is mostly the network's, and `echo` shows how much. `noop` makes no call, and shows the load generator's own delay, which varies
threefold with the machines' other tenants. Encryption is on, and times run from when a call was due. Every run ended with no violation, no leaked block and no healthy host fenced, but for the reboot of 208 hosts.

## 64 hosts keep 8 TiB full

`workloads/inserts/full-4.toml` makes 100,000 inserts a second, and writes each. It ran on 22 machines: 16 of 4 cores for the hosts, 4 devices of 8 cores, and 2 managers.
These are of its full phase: the median and range of three runs of each row, in turn.

| Inserts by | Claim p50 | p99, ms | Release p99 | Refused | Idle in reserves | CASes missed | Cores |
|---|---|---|---|---|---|---|---|
| `take(evict=)` | 76 µs | 1.5 (1.3 to 2.6) | 10 ms | 0 | 1.0% | 2.8% | 17 |
| `noop` | 62 µs | 2.7 (0.8 to 2.7) | | | | | 4 |
| `claim(evict=)` | 7.1 ms | 29 (23 to 36) | | 0 | | 0.7% | 20 |
| Evicting when refused | 12 ms | 92 (82 to 132) | 30 ms | 43% | | 4.9% | 18 |
| `echo` | 5.0 ms | 17 (16 to 27) | | | | | 12 |

At least 99.99% of takes waited for no device, and 99.8% while the pool filled. At 90% full, a plain claim's p99 was 19 ms (17 to 40).
Evicting when refused, version 0.2.0 had p99s of 279 and 409 ms and missed a quarter of its CASes. This version, run between those two, had 113 ms.

### Faults

`workloads/inserts/power.toml` is the same load, by `take(evict=)`. These are of one run, and of the 44 hosts that kept their power. No insert was refused or unanswered.
The machines were slower than above, and `noop` was not run beside it, so compare the rows only with each other.

| Phase | p99, ms | In its worst second | Takes that waited for no device |
|---|---|---|---|
| Steady | 6.0 | 9.7 | 99.98% |
| 20 hosts lose power for 8 s | 4.8 | 6.0 | 100% |
| They come back for their shares | 5.7 | 8.1 | 100% |
| One device of four is cut off for 5 s | 7.6 | 11.1 | 99.95% |
| The 4 s after that phase | 9.8 | 11.7 | 99.81% |

A release of blocks on the missing device waits for it, so release p99 was 4.8 s during the cut.

## 1,024 hosts keep 128 TiB full

`workloads/full-hall.toml` makes a million inserts a second. It ran on 82 machines: 64 of 4 cores for the hosts, 16 devices of 8 cores, and 2 managers of 2. Each row is one run's full phase, at commit `8338325`.

| Inserts by | Claim p50 | p99 | Its worst second | Release p99 | Waited for no device | Idle in reserves | CASes missed | The devices' cores |
|---|---|---|---|---|---|---|---|---|
| `take(evict=)` | 104 µs | 2.5 ms | 2.7 ms | 5.5 ms | 99.99% | 0.75% | 0.1% | 14 |
| The same | 97 µs | 2.3 ms | 2.7 ms | 4.7 ms | 99.99% | 0.81% | 0.8% | 14 |
| `noop` | 50 µs | 0.57 ms | 0.83 ms | | | | | |
| Evicting when refused | 25 ms | 1.2 s | 1.8 s | 211 ms | | | 23% | 32 |

No call timed out. While the pool filled, a take's p99 was 3.8 ms, and 9.2 ms in the worst second. A device's tunnel uses three quarters of its one core even for takes, so programs that evict when refused overload it. Use reserves.

**A saturated network costs time, and no claims.** With each device's link held to 90 Mbit/s, where the full phase alone needs over 100, 78% of inserts timed out. No host was fenced, and nothing leaked.

**While 208 hosts lost power and came back,** in one run of `inserts/hall-reboot.toml`, the others' takes had a p99 of 8.0 ms, against 4.6 ms before, and 406 ms in the worst second. Of 16 million, 27 timed out.
In the 6 s after that phase the p99 was 21 ms. Two of the 16 devices took 11 and 12 s to free a fenced host's blocks, which breaks promise 4. That run had no [packed frames](../../docs/formats/wire.md#packed-frames) or [`sweep` request](../../docs/formats/wire.md#sweeps).
With them it takes under 2 s at a quarter of this size on one machine, but they have not run at this size on separate machines.

## Flat out

`workloads/inserts/flat-wide.toml` has 256 workers replace single blocks as fast as they can, on 8 devices of 8 cores. These are of one run each, on the same 82 machines.

| Pool | Operations/s | Takes that waited for no device | The devices' cores | Operations/s for each |
|---|---|---|---|---|
| 32 TiB | 42 million | 95.2% | 12.6 | 3.3 million |
| 128 TiB | 91 million | 98.7% | 15.1 | 6.0 million |

Cores are not the limit. A worker can take no more than its reserve while it awaits a refill, and reserves are capped at 2% of the pool. So the rate follows the pool's size.

## The history check

[The history check](../../tests/history/README.md#on-separate-machines) ran with `--inserts` on 9 machines of 2 cores: 5 hosts, 2 devices and 2 managers. In 160 s and 17 faults,
hosts and devices lost power, were paused and were cut off, a manager lost power, workers were killed, and a host was fenced. `--skew` was 50 ms.

Its 846,241 calls exercised 57 of the 163 rules, and all of those held.
