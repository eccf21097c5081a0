# Drains that keep the cache's values

**A device's drain copies whole blocks. A host's drain offers its shared values to the other members.**

## The problem

A keeper answered every request for blocks by forgetting the values in them. Values lie across two devices, so draining one emptied most of the cache.

## A device

| Option | Outcome |
|---|---|
| The keeper gets and sets each value again, as [the trial](pool-wide-cache/trial.md) proposed | Not built. Users delete and clear without the keeper, and one that has passed the copy's place leaves it standing. A set that was reserved before the copy would lose to it |
| Copy a block, change its permit, and seal its entries again | Not built. A reader between those steps takes the index for damaged, and raising the entries' versions would make a paused delete miss |
| **Copy a block, and keep its first number for the checksums** | One word changes, and no entry. A library of 0.4.0 takes that word for damage, so its host's cache starts empty |

A block is frozen while it is copied, and at most a 128th of them are, since a full cache evicts in vain from frozen blocks. The hottest move first. After 2 s with no room the coldest go, 1, 4, 16 and so on:
at a quota, a few make room for all the rest. After the first five it waits 2 s again: a manager that was paused for 1.2 s just then cost 21 values of 64.
Waiting after the first would save four more, but the rest then move one at a time, which took 20 s.

## A host

[Giving blocks](giving-blocks.md) has since replaced this.

Heirs pull, a batch of up to 64 MiB each, with ordinary gets. A value keeps its hash, so it cannot outlive a clear (`model/letters.pml`), and its age, so the last and coldest batches do not evict the first.

## Measured

`python/bench/pool_wide.py drains --hosts 4`, three times: 2,048 values of 643 KiB on two devices over TCP, while one host gets and sets, on busy cores.

| Drain | Took | Values that stayed | Gets that missed meanwhile |
|---|---|---|---|
| A device | 1.1 to 1.3 s | All | 0 of 217 |
| A host, with a quarter of them | 2.0 to 2.5 s | All | 0 of 476 |

## What failed

- The next keeper wrote each permit anew, lost the first numbers, and found the index damaged.
- Each value was offered three times at most. Hosts that were drained already took the empty values, so they stayed heirs, and used up the others' offers. Now only heirs are struck out, for taking no bytes.
- A host that was drained while it inherited stored a batch after it had listed its own values, and then evicted that: 5 to 17% were lost. It now takes no more offers, and lists its values once the batch is stored.
  That still lost a batch in one run of two: under its quota of 0, each value had evicted another. It now declines those too, and lost none in four runs.
- An heir whose hints did not reach a restarting device left those that named the drained host, which were cleared later: 12% could not be found for an hour. It now replaces them.

Drains do not need each prompt to lie on one device. [A lost device does](prompts-on-one-device.md).
