# Syncing the log, and the device's clock

## Syncing

The log was never synced. On virtual machines whose disks drop unsynced writes, a power loss took all of it, the header included,
in eight trials of eight. The audit then had to excuse any damage from before a crash, so it could hide real damage too.

| Option | Why it was or was not chosen |
|---|---|
| Sync in the thread that drains the staging rings | A ring holds 8,192 records on a small device. One slow sync would fill it and stop claims. Not built |
| Write the tip only after its chunks are synced | Commands would see each access 0.2 s late. Not built |
| A thread of its own, and a tip that says how much is synced | Chosen |

The thread syncs whenever the log has run 0.2 s past the last sync. It goes by the log's stamps and not by a timer, so after a pause
or a restart it syncs at once, and the unsynced part never spans the pause.

Syncing alone was not enough, because the ring reuses its pages. After a power loss the disk can have an old tip together with
newer pages that overwrote what that tip promises, which looks like damage. So a sixteenth of each ring is given up in advance,
and the writer waits if it gets that far ahead of the synced tip. That costs 6% of the time that the log covers.

If the disk is slow for other reasons, requests do not wait. The device warns, and a gap of more than a second fails the audit.

### Real power losses

Two virtual machines of 4 cores each lost power twice, while a worker on each cluster made about 7,000 claims and as many releases a
second. The loss is the time from the last record in the log to the last acknowledged release, which the worker kept elsewhere.
In half the trials the device's memory was kept, so that the device itself reported the gap.

| Code | Trials | Lost | A fence from before | Audit, before the device restarted and after |
|---|---|---|---|---|
| Before | 8 | The whole log | Never listed | No log to read; then it passed on a new log |
| Synced | 8 | 0.03 to 0.17 s | Always listed | Passed both times |

### The cost

The workload was `written.toml` with 2% of claims written, at 200,000 operations a second over TCP on 32 cores. The same build ran with and without its
`fdatasync`, in turn, three times. The difference is smaller than that between runs, and nothing was refused.

| | Claim p99, µs | Release p99, µs | Cores |
|---|---|---|---|
| Synced | 459, 269, 250 | 480, 278, 254 | 13, 15, 15 |
| Not synced | 455, 545, 241 | 468, 564, 245 | 14, 14, 14 |

## The clock

A device's clock was the wall clock at its start, carried on by the monotonic clock. After a step, `--since 10m` compared the new wall
clock with the old one and found nothing. A restart then took up the step, and every offer, grace and request moved by it.

Following the wall clock and logging each step would have kept printed times fixed, but every deadline in the pool would have needed
rewriting at each step. Instead the device's clock never follows. Its origin is kept in the memory and in the log, so either one carries it over a
restart, and readers of the log add the present difference. The price is that an old record prints with another time after a step.

## Memory that is older than its log

The floor in the superblock is raised before each append, so it is never below the log's last stamp unless the memory went back. A starting
server compares the two. A running one compares the floor with its own copy for each record, on a cache line that it reads anyway.
That case was not in the first design, and is the likelier one: `dd` needs no lock.

A copy that is less than one drain (10 ms) older than the kill of its server still passes, since the log never heard of the difference.
So does one that is restored together with its log.
