# 64 devices

**The problem.** A pool could have 16 devices. Every agent beat on each of them, and managers read every head on each ten times a second, so upkeep grew with hosts times devices.
The target: 512 hosts on 64 devices cost at most five times what 128 on 16 do, in all.

## Formats

| Format | What was done | Not chosen |
|---|---|---|
| Devices' policies | The first 16 stay on the board. The rest follow the capacity in the header's page, where a device of 0.4.0 reads as zeros | The annex, which would cost each poll a second range and a check of features |
| Figures | A pool of up to 16 keeps the old record. A larger one uses a wide record in the annex | One new record, which old workers could not read during an upgrade |
| The cache's silent devices | 48 more lie in the index's padding | A new version of the index |
| Programs of 0.4.0 | A pool of more than 16 refuses them. `device add` names any that are connected, and stops | Showing them 16 devices: they would call a pool with room full, and a ban complete |

## Rest

A host has four homes. Elsewhere, once it has held nothing for 2 s, its agent beats every 2 to 8 s, and the beat's value says so. `model/rest.pml` has 14 rules, and fails without any one.

The first plan was no beat at all, with a first grant that starts the count and rings the agent. It was dropped on paper. A lost ring would fence a healthy host, and a dead host would stay live, and take gives, on 60 devices.
A slow beat keeps every incarnation watched by its own device, and adds nothing to a claim's path.

The first model missed stray beats: a worker that stands in, or the pacemaker, can store a usual beat over a resting one, and the next then seems late. So managers also ring whoever is late.

## Changed heads

A `changes` request brings only the records that differ from a copy which the device compares when it is asked. Marking records as they change would have cost claims a store.
Managers check a resting host's empty inbox every 256 s, not every 4. They still read all 32 slots of a host at its home: that grows with hosts alone, and zeros travel packed.

## Measurements

An earlier form of `tests/links/many_devices.py` made these, with two workers a host, on one machine that was very busy. Each is a single run, and the rows differ in code and fill, so only the first two pairs compare.
Slowed clocks inflate TCP's keepalives. No change was measured by itself, and 0.4.0 was not measured.

| Code | Hosts × devices | Held | Clocks slowed | Packets/s | Mbit/s | Healthy hosts fenced |
|---|---|---|---|---|---|---|
| Rest, homes and changed heads | 128 × 16 | Half, idle | | 19,900 | 39 | No |
| | 512 × 64 | Half, idle | 2 times | 105,600 | 170 | Yes |
| | 128 × 16 | 99.2% | | 44,000 | 72 | No |
| | 512 × 64 | 93.7% | 2 times | 193,900 | 324 | Yes |
| | 512 × 64 | 99.8% | 4 times | 303,300 | 404 | Yes |
| With one save for a join, and workers' cuts | 128 × 16 | 88.8% | 3 times | 24,900 | 45 | No |
| | 512 × 64 | 99.8% | 3 times | 242,000 | 346 | No |
| With the rules against collapse | 128 × 16 | 95.9% | 3 times | 26,200 | 54 | No |

**The target is missed.** The last large run has about nine times the packets of the last small one, and six times the bytes. One device heard 399 beats a second, so each host held blocks on about 11 devices:
workers follow the last free blocks as the pool fills. The rules against collapse should stop that, but were not run at this size.

In that run a fifth of the agents were killed. They were fenced on all devices, and swept, 4.5 s later by the slowed clock, and the audit passed.

## On a quiet machine

`tests/links/many_devices.py 128x16x2 512x64x2` ran on a guest of 32 cores, with real clocks. Each row is one run. Packets and bytes are those of all devices, and cores those of all processes.

| Code | Seconds measured | Hosts × devices | Held | Packets/s | Mbit/s | Cores | Devices' connections |
|---|---|---|---|---|---|---|---|
| With the rules of `e93da97d` | 8 to 16 | 128 × 16 | 98.0% | 26,800 | 56 | 1.6 | 11,400 |
| | | 512 × 64 | 99.8% | 136,000 | 263 | 9.0 | 121,500 |
| `c8271226` without the patch below | 15 to 45 | 512 × 64 | 99.8% | 138,200 | 268 | 9.3 | 133,200 |
| With it | | 128 × 16 | 98.8% | 24,300 | 50 | 1.5 | 8,500 |
| | | 512 × 64 | 99.8% | 138,800 | 273 | 10.2 | 77,400 |

**The target is still missed:** 5.1 to 5.7 times the packets, 4.7 to 5.4 times the bytes, and 5.6 to 6.6 times the CPU. In each run a fifth of the agents were then killed. They were fenced everywhere and swept
within 5.2 s, at most 1.2 s after each fence. No healthy host was fenced, and the audit passed. Only those promises were checked: the load's own ledger is not merged there.

On 16 cores of a machine with a load average over 1,000, two runs fenced 75 and 12 healthy hosts. In the one that noted the times, that was while the agents started and the workers joined. An agent's start takes 170 ms of CPU on 64 devices.
Its saves are only 27% of that, so they were left.

**What still grows is the number of devices on which a host is awake.** Managers' packets grow 4.2 times, and agents' 5.7 to 6.5. Device 0 heard 236 to 384 beats a second, where hosts that kept to their homes would send it 188. In the small pool it heard 192 to 197, for 176.

To bound the gain, `Room::choose` and `Room::borrow` were made to skip every device but the host's homes, which is no design, since it refuses claims that have room. The small pool then heard exactly 176 beats, and had 22,200 packets a second.
Both large runs lost about half of their cores to other guests and did not finish, so it is not known whether that would meet the target, or which of a worker's rules leads it abroad.

**Closing idle links gained nothing.** A resting agent keeps three idle links to each device, and both ends send keepalives on each. I took those for a tenth of the packets.
[close-idle-links.patch](many-devices/close-idle-links.patch) closes two of them after 10 s. Keepalives fell from 4,240 to 1,020 a second, and connections by 42%, but the packets stayed the same, perhaps because each waking must then dial again.
A join must too, and so must a beat that goes round a lost one. It was taken out. It may pay once hosts stay at home.

## What failed

- **Joins fenced healthy hosts.** I blamed the busy machine. But an agent saved its whole state once for each device, so a join took it 70 to 150 ms, and 1,024 at once starved the beats. One save, and fewer grants, made it 10 to 20 ms. An agent's start still saves for each device, and takes 0.2 s.
- **Newcomers starved on crumbs.** The simulation gave one 495 blocks of a due 11,938. Free blocks lay on many devices, too few on each for a claim, and counted as room. They now add to its want.
  Their room was also [lent to others](bugs/room-made-for-one-is-lent-to-another.md).
- **Staying at home refused claims that had room,** in 4 seeds of 100. A worker now shuns other devices only while a share binds it, or did within 5 s.
- **Two of the simulation's checks could not hold on many devices.** Its dues now allow one claim of crumbs for each device after the third, and a copy that must be found out is older than one rest.
