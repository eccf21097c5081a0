# Less work, and fewer packets, for each call

**Problem.** In 0.1.0 a claim and its release made 11 allocations, with three coroutine frames, two timers in a tree, and a request each.
`close()` with a million claims started a million coroutines, and went from 171 to 899 MiB. The profile at depth 64 was flat: no function of
the library had over 3%.

## What changed

| Change | Where | Why this form |
|---|---|---|
| One turn's CASes share a request | `Channel::send_cases` | Merging in the socket's buffer would have been less code, but the simulator would never have run it. Any other request closes the open one, so the order holds. It is also the one loop that splits long lists of CASes |
| A claim with candidates at hand has no coroutine | `worker/direct_claims.cc` | On a miss it hands what it won to the claimer |
| Releases are 16 bytes a block in one queue for each device | `worker/release_queue.cc` | A release never misses, so it needs no state of its own but its place in the queue |
| A dropped claim goes on a list, and leaves with the next request or after 5 ms | `library/dropped_claims.cc` | The destructor takes neither the library's lock nor the GIL |
| Holdings lie in slabs, with a count that is not atomic | `worker/holding.cc` | The slabs are the list of holdings too, which saves a release two cache misses. Empty slabs go back to the kernel |
| Every deadline is a place in one heap | `Runtime::Alarm` | A list in order of arrival is cheaper while all timeouts are equal, but takes linear time when they are not |

## Figures

These are three alternating runs on a 32-core guest of its own, whose host was busy: its cores waited for 1 to 4% of the time.

| Measure | 0.1.0 | After |
|---|---|---|
| `close()` with a million claims | 1.2 to 1.4 s; 171 MiB before, 899 at most, 842 after | 0.08 to 0.11 s; 120, 143 and 24 MiB |
| Requests for each operation at depth 64 | 1.002 | 0.018 |
| Python, `claim_many` and `release_many` of 256, rings; TCP | | 1.6 to 1.9; 0.95 to 1.5 million operations/s |
| Python, blocking, rings; TCP | 211 to 242; 40 to 44 thousand/s | 215 to 240; 43 to 53 thousand/s |
| Python, one asyncio task, rings; TCP | 8; 6 thousand/s | 101 to 136; 28 to 32 thousand/s |

## Depth 64 did not follow

With two workers on a shared machine, the rate at depth 64 went from 0.93 to 1.49 million operations/s. With 64 workers in the runs above it
did not move: 5.3 to 7.1 million against 5.5 to 8.5, while `echo` gave 15 to 26 million. The wrong guess was that the library's bookkeeping
was still the limit. A worker's profile now begins with cache misses in the benchmark's own records of what it holds (`Holdings::release` 9%,
`Mix::call` 6%, `Ledger::strike` 4%) and the first touch of a random claim (8%). No other function of the library has over 2%. `echo` checks
no blocks, and its server has no table, guard or log.

## The client's share of the cores at a steady rate

At 1,500 calls a second from each worker, nothing can be merged: each call is a timer, a wake-up, a `send` and a wait. This is `rack.toml` at a
quarter of its size, with 32 workers and 50,000 operations/s over TCP. It is two runs of 2.5 s each, on a machine that was busy with builds.

| Client | Cores: hosts | Cores: device | Claim p99, µs |
|---|---|---|---|
| `noop`: the generator alone | 1.2, 1.1 | | 126, 110 |
| `echo` | 2.4, 2.2 | 1.1, 1.1 | 146, 153 |
| 0.1.0 | 2.5, 2.8 | 2.4, 2.1 | 154, 242 |
| **Polls for its reply for 100 µs** | 2.6, 3.0 | 1.1, 1.1 | 161, 208 |
| Polls for 30 µs | 2.6, 2.9 | 1.1, 1.2 | 211, 492 |
| Never polls | 2.9, 2.9 | 1.9, 2.0 | 395, 517 |

So the hosts' share cannot be halved with plain claims. The generator is 40% of it, and the transport most of the rest. Sleeping costs a
client as much as waiting out the reply, and it doubles the device's cost, because the device must then wake the client. Fewer calls are the
only way down: `claim_many`, dropped claims, or a [reserve](../docs/users/reserves.md).

## asyncio

A lone asyncio call cost two thread wake-ups and a turn of the event loop: 125 µs, against 4 µs for a blocking call. A turn of the loop alone
is more than the target allowed, so no design that suspends could meet it. The binding now waits up to 200 µs on the spot, but only while the
loop's last call ended alone, and it suspends at least every 2 ms. Always waiting on the spot would make 64 tasks take turns instead of sharing requests.
