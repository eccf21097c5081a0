# Simulating the whole system

**The problem.** Most of what can go wrong in Tenure needs two or three faults within a millisecond of each other, in a
particular order. A test on real processes meets such an order rarely, and cannot meet it again. The model tries every
order, but of a protocol written by hand beside the code. So the real code also runs on a seeded scheduler.
[docs/verification.md](../tests/sim/README.md) says what is checked; this page says why it is built as it is, and what it found.

## What it found

Seeds are those of the first failure. A seed names another run once the code changes, so they will not replay today.

| Seed | Where | What went wrong | Fix |
|---|---|---|---|
| 18, 52 | Agent | Two agents with one head unseated each other again and again; one run reached incarnation 30. An agent counted its one attach after a boot only once a later read showed it live, and the rival had attached before that read | It also counts the attach if the record has its nonce or a later incarnation |
| 595 | `tenure fence` | Reported complete while the head lived on one device. That device was unreachable at first and already had an earlier order with the same counter, so the new order looked done there | A device's first good read is its baseline |
| 405, 851 | `extent add` | With no fault at all, of two adds that raced for one free block, the loser freed the winner's word. The winner had been acknowledged and could never be accepted | A failed add frees only the words that it won |
| By reading those traces | Library | A miss that saw the desired word counted as a win even on a first sending. That is sound for a slot, but two managers write the same offered word | Only a resent CAS may have won before |
| By reading those traces | `extent add` | A `ready` that won unanswered and was already accepted counted as lost, so the add would offer a second time | It recognises the accepted record |
| 2102 | Agent | A host was fenced for silence 1.1 s after a good beat. An unanswered beat was stored again with the same value, and arrived after a later one: the counter went N, N + k, N | No value is stored twice |
| 34808 | Library | After 11 quiet seconds a claim was refused as full while a device had room. A link to that device had failed once, long before, so it seemed down as soon as a probe waited on it | A channel forgets its failures after 1 s of idleness |
| 60295 | Library | The same refusal, because one idle link had been replaced and its redial was 1 ms away | A device seems down only after two links fail |
| 106328 | Revoking a key | Reported complete with the old key's incarnation live. The order to fence was tied to one that had ended, and the old key attached again before its floor arrived | The floor is settled before the fence is ordered |
| 37283 | Agent | A dead host was not fenced. A stopped agent's request for grace arrived after its successor had given the grace up | An agent looks for such a request for its first 60 s |

After a device was added, seed 2369 reached 11 blocks on a quota of 10. That was taken for a limit at first, and is
[a bug, now fixed](quota-shares.md). One limit stays: with a 3-bit generation, withdrawing a failed offer can
free a later offer's identical word (seed 451 of the narrow build); that hand-over fails as a whole.

The first 1,000 seeds of each version found the rival agents, the fence and the racing adds, and the next few thousand the beat. Seeds 34808, 60295 and 106328 each
showed once in about 170,000 seeds, run in four stretches as the fixes went in.

The simulation found no block with two owners, no leak and no stale data. Those rules had been through the model first.
Every bug above is in a rule that the model does not have, or has too loosely.

## What the model found

Before the offers were written, `offers.pml` gave three rules that the first design lacked. Each is now a rule that the
checker switches off.

- All managers were one `Party`, so a stalled manager's store could land in a record that another had reused (`party_is_unique`).
- A withdrawer must read the list before its CAS of the record; afterwards the list may be the next offer's (`withdraw_list_before`).
- Two managers can list the same word, so an acceptor must never CAS a word that its slot holds (`one_cas_a_word`).

The third is where the model was too kind. It excused any offer that shared a word with another, as harmless because nothing
is owned twice. That excuse covers exactly the bug of seed 405.

Once a resent CAS replaced reading the word back, draining the old connection mattered in the model only when the
generation wraps: a stray CAS otherwise misses. The simulation shows that it matters without a wrap too. With that rule planted
out, a stray store overwrote a later one.

When sweeps began to go by the device's counts and not by the sweep mark, three rules about the mark stopped mattering,
and so did the planted bug that raised the mark early. They were removed. The same change made a late offer to a fenced
host harmless in the end, so the model now asserts the barrier itself.

## Choices

**The oracle follows the wire, not the log.** The audit already replays the log, and it runs on every seed. But the log is
the device's own account, and cannot say what a caller was told. The witness keeps its own table from requests and replies, and
workers tell it each acknowledgement. A broken promise then fails at the request that broke it, and the trace ends there.

**Every fence needs an alibi.** "No healthy host is fenced" could be tested only in runs with gentle faults. Instead each
fault records whom it held up and for how long, and every fence in every run is judged against that. This check found two of
the first seven bugs that seeds found, and neither lost a block's owner, so no other check would have.

**A process for each seed.** A crash or a hang then names its seed, and the others go on. Devices live in `memfd` files,
so a crash leaves nothing behind. The aim was 30 ms a seed, and it is missed: a seed takes 41 to 49 ms
of processor time on a busy machine. At first 21 ms of it was the kernel's, mostly page faults. With `malloc`'s thresholds raised,
so that large replies reuse their pages, that was 10 ms. The rest is spread thin over some 4,700 requests.

**A seed that passes after a fix proves little.** The fix for seed 34808 changed a backoff, so the run parted from the old one
13 simulated seconds before the failure, and passed for no reason. With the fix's 1 s raised to 9 s for the occasion, the two traces were
the same up to the claim, and the first new line was the connection to the skipped device.

## What the planted bugs taught

Of the first 23, three survived 1,500 seeds. One was the harmless mark. Chasing the three showed real gaps in the faults:

| Gap | Change | Effect |
|---|---|---|
| A request was only ever delayed, never lost, unless its device was killed | A fault that drops it | |
| A held-up fence matters only if its host recovers just then | A fifth of outages last 3.0 to 3.3 s, and fences are ambushed 64 times as often as loads | First caught at seed 850, and at 2,827 after later changes |
| A janitor waits 3 s before it withdraws a taken offer, and by then the accept had timed out | A fault that withdraws it at once | Blocks withdrawn under their acceptor went from none in 1,000 seeds to 221 in 5,000; caught at seed 79 |

Longer accept timeouts, tried first for the last gap, caught nothing in 3,000 seeds. Counting the rare event itself is what
showed that it never happened; `--counts` prints those counts.

## Wrong guesses in the oracle

Each of these failed a seed, and the trace showed the simulator to be wrong and the code right.

- One ban fences once. A ban that races an unban is made again, and an order is repeated for a device that comes back empty.
- An agent gives up on any connection within 1 s. The one that it attaches on waits 2 s (seed 2080).
- A dead host is fenced in 3 s. One that was being stopped has asked for 60 s, and the request may arrive after it died (seeds 433, 22165).
- A decision that every disk and device lost stays lost. A command that is still running can bring it back (seed 518).
- A paused device stays paused once it is killed. That held up a restarted agent's handshake (seed 31732).
  That did show a weak spot, which stays: an agent that has just started waits 2 s on a lost handshake, and beats only after it.
- A command leaves one order to fence. It orders again when the first has missed, and managers finish both (seed 69488).
- Every store of the counter is a beat. A dead agent's can arrive late with the value that its successor stored (seed 87848).
  Ignoring every repeat went too far: an agent that repeated its own value passed 1,000 seeds, and now fails 14.
- A host that no fault holds up can beat. Not once its key is revoked (seeds 85364, 156526).
- `Fenced` is true only after a fence. A revoked key ends a claim as surely, a moment before its fence.

## A ring is not an answer

One seed in 100,000 fenced a host that had had time to beat. Its request was stuck on one connection, which it should have given up after 2 s. I blamed
the simulator's overlapping pauses, which did strand the request. But printing the channel's clock showed why it never hung up: the device kept ringing it about
offers, and any byte counted as progress. Rings no longer count. Seed 31573 passes.
