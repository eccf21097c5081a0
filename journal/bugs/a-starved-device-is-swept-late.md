# A starved device is swept late

**One cause is mended, and two are open.** It delays blocks, and loses nothing.

**How it showed.** In [two starved soaks](../checks-of-0.5.0.md#the-soaks), 19 fences broke promise 4, and the slowest took 47 s. A manager needed 4 s to connect.

**A cause.** Each sweep dials a link of its own, and a new link gave up its handshake after 1 s. Only an answer buys more patience. So while answers took over 1 s, the manager's polls got through and no sweep did.
Nor did a fence, which dials in the same way, as a write of policy does. That fits the soaks, which were neither traced nor repeated.

**Fix.** Those links begin with twice the time of the quicker of the last two polls, from 1 s up to 2 s. One quick or failed poll brings it back to 1 s.

On real processes, a proxy delayed the device's answers by 0.3 s more every 4 s. Then a host with 100 blocks was fenced, and the delay ended 30 s later. No agent ran. Each figure is one run.

| Delay | Fence to free, before | After | Dials in those 30 s, before | After |
|---|---|---|---|---|
| 0.8 s | 4.0 s | 4.0 s | 2 | 2 |
| 1.2 s | not until the delay ended | 6.0 s | 24 | 2 |
| 1.5 s | the same | 7.5 s | 19 | 2 |

**Cost.** While polls take over 0.5 s, a lost handshake costs two round trips, where it cost 1 s.

**The first form lost claims.** It allowed up to 5 s, and so swept in 15 s at a delay of 3 s. But agents [give up a handshake at 2 s](../a-starved-device.md#what-is-left-giving-up-adds-work).
The independent check restarted an agent at a delay of 2.2 s, and its healthy host was fenced 73 s later, in 2 runs of 2. Before, the fence had never arrived.

**Left out.**

- A fixed 3 s freed the blocks at 1.2 s, but every lost handshake would cost 3 s.
- Doubling after each timeout was not built. A timeout cannot tell a slow device from a cut, so the patience [would be longest](one-lost-handshake-fences-a-restarted-agent.md) just when the cut heals.
- Going by the slower of the two polls fails `ALostHandshakeCostsASecondRightAfterOneSlowPoll`.

**Tests.** `StarvedDeviceWithLag`, with delays from 0.8 to 4.5 s, and `StarvedDevice`.

**Open,** each with an expected failure in `StarvedDevice`:

- A sweep frees its first block after five round trips, so promise 4 still breaks once they take 2 s, and sooner for a host with many blocks. Beyond 2 s there is no sweep.
- If answers jump to over 1 s at once, or a manager starts then, its polls' own link never opens. A more patient dial beside it would get through, but agents give up at 2 s, so they need the same first, or the manager would fence them all.
  Nor does the fix help if only handshakes are slow, while polls are quick.
