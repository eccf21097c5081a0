# Booking long accesses at the device

**Problem.** [Each worker judged its own line](refusing-as-busy.md). With 256 workers on 32 cores, twice the capacity left 1.5 GB/s of 6.5, and flat out left 0.4.
A line then holds one value, which its worker always admits. All lines move at once, so all are late together.

## Workers alone cannot mend it

[A model](booking-long-accesses/resting-lines.cc) gave each line a rest after a slow value, which grew and shrank with its lateness. These are percentages of the capacity at twice that load, over 3 s and over 20 s.

| Lines on the device | 1 | 32 | 128 | 512 |
|---|---|---|---|---|
| As it was | 80; 82 | 97; 100 | 71; 83 | 34; 33 |
| A rest after values that took over half the timeout | 67; 46 | 97; 100 | 80; 97 | 42; 69 |
| After those that took over a quarter | 18; 9 | 98; 99 | 84; 96 | 54; 85 |

A line that sees one value a second learns too slowly, and a lone line on a slow path rests for nothing. Ending a hopeless write half way was not built, since `busy` promises that nothing was sent.

## The rule

A worker [books](../docs/formats/wire.md#bookings) each access of 1 MiB or more. The device counts what the booked lines move, and so knows the backlog and its own pace.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When it refuses | Only after a worker has reported a miss, and only timeouts up to twice that one | Always. A pace measured with few lines would refuse a burst that fits |
| The limit on the backlog | An eighth of the timeout, which doubles every 2 s without a miss, and is gone after 6 s | The whole timeout: among values of 2 to 32 MiB, the largest takes nearly three times as long as the backlog. A limit that refusals renew would never end |
| What counts | What is due sooner, and of the rest as much as the asker has | Everything, or one deep queue would shut out the others. Only the asker's own chance, or small values would starve large ones |
| A host that is slow by itself | Its misses limit only itself, and it counts for a sixteenth of the timeout at most | |
| Fairness | The limit is up to twice as high for a host that has moved little | First come, first served: a host that retries at once would take every place |
| The round trip | Paid only after a lull of an eighth of the timeout, or while the device is crowded | Always, which a lone worker would notice |

## Figures

Encrypted, in 12 GiB on 16 cores of a busy guest, five of them for the four devices. Old and new ran in turn, three times each. The rate is 240 inserts a second, and then twice that.
[The runs](booking-long-accesses/runs.txt) are from [trial.py](booking-long-accesses/trial.py), with the trace in [switches.patch](booking-long-accesses/switches.patch).

| Good GB/s | Flat out | At capacity | Twice that | While the busiest hosts die | Timeouts at twice |
|---|---|---|---|---|---|
| 32 workers, before | 7.3, 6.7, 7.9 | 7.5, 7.3, 8.9 | 6.0, 6.4, 7.2 | 7.1, 6.9, 7.3 | 72, 47, 44 |
| Booked | 8.2, 7.8, 7.0 | 8.1, 8.1, 7.3 | 7.5, 7.9, 6.9 | 8.0, 8.4, 7.6 | 7, 3, 3 |
| 128 workers, before | 1.8, 2.0, 1.8 | 3.6, 3.8, 5.1 | 2.5, 3.8, 3.0 | 2.9, 4.1, 5.3 | 646, 450, 594 |
| Booked | 4.0, 5.0, 3.7 | 8.0, 5.8, 6.4 | 6.0, 6.5, 8.0 | 6.6, 7.4, 8.4 | 24, 10, 12 |

At twice the capacity, 0.4 to 1.1% of refusals took over 25 ms from the call. The benchmark's `busy_us` runs from when a call was due, and its p99 is still 150 to 220 ms: the generator runs late, and a read waits up to 250 ms for a buffer.
The devices' private memory stayed at about 100 MiB with 32 workers and 200 with 128. The worst host missed 66 to 78% of its accesses, where about half of all must be missed.

| Each change, in one run | Refusals of the device that took over 25 ms | Late refusals by the worker |
|---|---|---|
| Asking on the link for data | 83 of 1,651 | 68 |
| Asking on the link for claims | 0 of 1,191 | 59 |
| And counting the asker's own line at the pace of its share | 0 of 1,614 | 17 |

### On 32 cores

These three rounds, at 8b7cca6a in 32 GiB, lost 5 to 63 s a run to other guests. The capacity was 311 inserts a second.

| | Round 1 | 2 | 3 | Aim |
|---|---|---|---|---|
| 32 workers: the best phase, GB/s | 8.7 | 10.0 | 9.5 | |
| At twice the capacity | 94% | 91% | 95% | 90% |
| While the busiest hosts die | 93% | 85% | 94% | 90% |
| Refusal p99 from the call in those two, ms | 47; 7 | 5; 5 | 5; 5 | 25 |
| From when it was due | 157; 143 | 113; 124 | 180; 145 | |
| At capacity, from the call | 275 | 221 | 273 | |
| 256 workers: at capacity; twice that; flat out, GB/s | 7.6; 6.1; 2.6 | 8.3; 6.9; 4.3 | 8.6; 8.5; 3.6 | |
| Light hosts' take p99 beside twice the capacity; alone, µs | 3,826; 803 | 1,634; 148 | 459; 152 | Twice |
| Their time until written | 7,881; 2,051 | 3,359; 371 | 1,165; 365 | Twice |

At capacity, 5 to 9% of the refusals are a worker's own late ones: misses are rare there, so the device's limit is high or gone.

**The light hosts' aim is missed,** and its cause was not isolated. These single runs, before bookings, changed how the device's threads are scheduled. The tail followed the stolen time more than any switch.

| | Seconds stolen | Take p99, µs (alone: 163 to 190) | Until written (407 to 493) |
|---|---|---|---|
| Unchanged | 7.7 | 1,347 | 3,168 |
| Slices of 100 µs for all but the transfers' threads | 6.7 | 1,070 | 2,511 |
| Transfers in the idle class | 4.0 | 755 | 1,695 |
| The others never poll, and transfers always yield | 4.2 | 881 | 1,973 |
| Short slices and no polling, and transfers never yield | 8.7 | 1,380 | 3,408 |
| That, with transfers in the batch class at nice 5 | 0.9 | 433 | 1,221 |

## Mistakes

- **Counting a lone line's own wait** refused 147 of 150 calls that fitted, once the path had become quicker than the device's last pace. It now counts only what sharing adds.
- **Reporting a miss behind the data** that had caused it took 0.55 s on a path with a deep queue, which grew meanwhile.
- **Reporting a miss only if data had moved** hid every miss on such a path, since nothing was answered in time.

## What is left

- An overload that begins from calm costs about one timeout's worth of failures, since nothing is refused before a miss.
- A caller that retries at once, as the flat-out phase does, spends its own cores on refusals: 128 such workers got half the goodput.
- The pace is the best of the last seconds. Hosts whose own links need over half the timeout for a value can be refused more than they need be. That was reasoned, and not run.
- Accesses of under 1 MiB, and the cache's, are not booked.
- Separate machines were not tried.

**A thousand light writers** can [still](bugs/many-light-writers-time-out.md) make a large write time out on a starved device, since its host's equal share is too small. Lending it its host's later share would only make that host's small writes time out.
The next thing to try is a lane that takes turns between long transfers and single pieces, as a worker's line does. [That was since built](a-starved-device.md).
