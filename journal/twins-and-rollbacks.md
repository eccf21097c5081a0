# Twins and rollbacks

**Problem.** Version 0.2.0 could grant a block twice in two ways, with the audit clean.

- A host that was copied with its memory resumed the same incarnation. A worker on each copy got the same slot, and each took the other's CAS for its own.
  In 12 s, 79 reads through live claims gave the other machine's bytes.
- A device whose memory and disk were both put back kept its identity, since each was the other's only witness.

Neither machine can tell by itself, so the evidence must come from a peer. `model/twins.pml` and `model/rollback.pml` came first, and each of their 15 rules breaks a promise when it is switched off.

## Where the evidence travels

| Way | Verdict |
|---|---|
| A new protocol version | No: workers of 0.2.0 run on for months |
| A new request, first on each link | No: an older device hangs up on it, and the link has replaced its predecessor before it is judged |
| Spare bits of Hello | There are none. An older peer refuses the identity's padding, and reads any bit of `encrypt` as a wish |
| **Eight fixed bytes at the start of each nonce** | Older peers take them for chance, both proofs cover them, and 24 random bytes remain |

## Twins

The plan was a random token that the device replaces at each connection, a nonce in each opening of a slot, and a token saved in the run folder. What was built differs in four ways.

| Change | Why |
|---|---|
| The token comes with a count of requests | A token alone admits a copy of any age while the original keeps its link, and the copy then reads what the original has written since. The model shows it without `requests_counted` |
| The token is the time at which the device accepted the dial | A proof that its client gave up can arrive after a later link is in use. It shows an old token, and a healthy host would be fenced (`late_dial_refused`). Times order a process's dials, and a copy of a random generator would not have helped |
| An agent saves no token, and may always resume with none | It would have to save one before each reconnection's first beat, so a full run folder would get a host fenced. A living predecessor is replaced, dials again, and is found out then |
| Opening a slot has no nonce | Two workers with one slot both show no token, and the second is a twin already |

A twin ends the whole incarnation, and not only its slot. What copied a worker has copied its host, one cause is simpler to report, and the agent hears at once.

After that fence both agents attach again, and each could win some devices. So an agent that finds a rival on one device attaches to no other, and gives up those with a higher index.
That also mends a cloned disk, which split its head when a device rebooted.

**A wrong guess:** that a rival could be forgotten as soon as its device fell silent. With links that kept breaking (seed 108469), the loser gave up a device, lost sight of the rival, attached again and gave way again,
and each turn fenced its workers. Never forgetting would let one dead device keep a host off the pool after its copy is gone. So a rival that was seen to beat is remembered for 30 s, which is ample time for it to take the other devices.

An agent with an older run folder took its own host's incarnation for a rival's. A tag of the machine in the nonce would not tell clones apart, so the agent now watches whether anybody beats.
**A wrong guess:** that a second of silence was enough, since a boot unseats at once. The simulation found a live rival fenced for silence too soon, and a take after that fence. It now waits the pool's own limit.

## Rollbacks

The first idea was to use the time that every reply has. A host could forge that and wipe a device, and a restored device's clock is soon past any time that it has lost.
So a mark is signed, and the memory keeps its latest mark and its last 64 pauses: a true mark inside a pause is one that it has forgotten.

A mark in every reply would cost each claim a hash. Agents get one with each beat, and others only when they connect. So only an agent's mark may end the wait after a start (`only_beats_end_wait`):
an idle worker's is hours old. To keep that wait short, an agent now dials again at once when its link breaks.

At first only workers waited. A command could then count on from the older copy's settings, succeed, and lose to a change on a manager's disk. Its changes now wait as well, while its reads do not, so that `status` answers at once.
Having the command read again after the save was the other way, but two commands for one setting could then overwrite each other until they timed out. Marks are shown only in handshakes: a restore breaks every link, so one in each beat would add nothing.

Managers are served at once, and one with an old disk seeded a wiped device from the older copy, so that a banned host attached (seed 313405). Holding managers back would delay every sweep after a restart.
The device now shows its doubt in its header, and until that ends it is no survivor. That holds also for a copy from before the first beat (seed 96137), for which workers do not wait.

Marks leave a window, which seemed to need a second device or a manager in every grant. [Workers' counts](every-worker-is-a-witness.md) close it for holders.

## Block numbers

The greeting also has the range that the client expects. A worker whose device's range has changed in its grant keeps its claims, but can no longer reach them.
Dropping them was simpler, but then a mistyped size would cost every host its claims.
