# Keeping other values' bytes out of a reader's buffer

**A reader zeroes what it loaded and did not accept. The keeper still reuses a place that is being read.**

## The problem

A get loads straight into its caller's buffer, and checks the entry's version and digest afterwards. If the keeper had reused the place meanwhile, the get
missed, and left another value's bytes there, perhaps another namespace's. A trial of write-once slabs counted 58 such misses in 8,480 sets, with readers that were paused at random.

## The options

- **Spoil** (`foreign-bytes/spoil.patch`), which that trial proposed. The keeper never reuses bytes that have readers. To make room it releases their blocks, and so evicts their neighbours.
  The trial had tried it without the release: four sets then evicted 112 of 407 values, against 8.
- **Blank,** in `reading.cc`.
- Loading into a buffer of our own would cost every hit a copy, and was not built.

`foreign-bytes/test_reuse.py` ran three times for each, alternately, for 15 s over TCP on three cores of a busy machine.
In `foreign-bytes/neighbours_test.cc`, a namespace at its capacity sets one value of 64 KiB in a pool that is mostly free, and its oldest value's reader has been killed.

| | Neither | Spoil | Blank |
|---|---|---|---|
| Misses that left foreign bytes, values of 3.12 MiB | 83, 59, 60 | 0, 0, 0 | 0, 0, 0 |
| Sets meanwhile | 4,264 to 4,884 | 3,802 to 4,894 | 4,166 to 5,102 |
| The same misses, values of 32 MiB, in about 500 sets | 1, 3, 3 | 0, 0, 0 | 0, 0, 0 |
| Values that the one set evicts | 1 | 32 | 1 |
| Of those, another namespace's | 0 | 16 | 0 |

No set failed in any run.

## Why blank

Spoiling breaks two promises: that a namespace at its capacity evicts its own values, and that others do not notice a user's crash. It also covers only one cause.
A device that is restored has an earlier value in the place, whatever the keeper does, so the reader must blank anyway. Blanking also works under a keeper of 0.4.0.

Blanking does not help a reader of 0.4.0, and the foreign bytes are in the buffer until the call returns. Neither crosses a boundary of trust, since whoever may join a host's agent may read all of its namespaces.
**That ends if other hosts ever read from a cache:** their reads need the keeper to spoil, or to wait for them.

## A wrong guess

Only misses seemed to be affected. But a second attempt can find a shorter value, and the first attempt's bytes then lay behind a hit.
