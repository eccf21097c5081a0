# What the history check may excuse

## The problem

Version 0.2 passed the history check partly because the check had been loosened where it failed. Renewal, the water level and the
detection of copies then changed what is promised. Each excuse was weighed again against the promise, with the product's code unread.

## The excuses

| Excuse | Decision | Why |
|---|---|---|
| A claim under a quota may hang while a manager is out | Removed | Claims need no manager |
| A host above an equal part may be refused all that its rivals asked for in 3 s | Kept only as far as the docs' grounds go too | A level that stops one worker can keep room only for those that have less, and no more than they want. That needs no knowledge of the level |
| Any call may end 200 ms late | 90 ms for a give and an accept | The allowance for the interpreter hid their own 100 ms. In three short runs on a busy machine, no other kind of call was over 8 ms late once stalls were taken off |
| A give with a timeout under 0.2 s may end with its outcome open | Under 60 ms, and the outcome is now judged | A call that ends on time cannot always know. The other way out, to begin the last step only with 100 ms left, would fail every shorter give. But nothing had checked that the claim ends up in exactly one place |
| An accept that ends in its last step may hide an offer | Kept, for accepts that can have won it | Its commit is under way and cannot be recalled, so the offer is invisible until it is put back. A later accept still shows a loss |
| Any fault excuses a refusal | Not a manager's, nor a pause's first 450 ms | With no manager no share binds, and late is not full |

Three rules are about most calls and not each, because a client cannot see what decides a single one: whether a refill was late, whether a drop had
already been sent, and whether a healthy device was late for a moment.

## What it found

| Fault | Seen as |
|---|---|
| A timeout that ran out before the accept began was taken for a timeout of 0, which looks for 100 ms | 221 of about 8,000 hasty accepts in one run |
| A take ended up to 8 late victims, because the count began again when it became a plain claim | 4 of 47 takes |
| Workers were refused for a quota for 150 ms after it had been removed | 37 refusals in one run |
| Hosts far below their share were refused free blocks, for a placed claim or at a firm worker's floor | 247 of 20,827 refusals |
| A worker's own refused claim was placed, and barred its next ones, which breaks promise 9 | 47 claims of one census |
| A quarter of the pool stayed unused for a second after its holder had let it go | 4 times of 4 |
| The wait for a quota's parts took just over a second | 2 of 10,687 claims |

## Wrong guesses

- The first rollback copied the older memory over the file with `cp`. Every check passed, but the device had changed its identity as it started, before any peer
  could show it a mark. Only writes in place, with no truncation, reach the marks.
- A bound on refusals from what all rivals want seemed tight. With six workers it came to hundreds of blocks in a pool that has a dozen free.

## The first whole long run

Thirty-four clusters ran three to a machine of 8 cores, so workers stalled for up to 90% of their lives.

| Seen as | Cause | Outcome |
|---|---|---|
| A fence after 3 s under a timeout of 5 s, a quota of 6 that became 12, and a lifted quota that came back | A change was lost when the only device was wiped just after it | A loop of changes and wipes lost 7 of 132 before the mend, and 0 of 123 after |
| Refusals for a quota 20 ms after its removal | The device went away, and the worker refused without its confirmation | Mended |
| Offers that outlived their deadline while all agents were cut off | Managers withdrew one at a time | At 60 ms a round trip, 40 offers took 7.6 s before the mend, and 0.5 s after |
| The cause `copied` for a machine with a copied disk | The check was wrong: two machines did speak for one head | Allowed, except on the first device |
| A paused device was not late after 0.4 s | The check was wrong: restarts had made the link slow | It demands 0.5 s there |

**A wrong guess:** that a period of lighter load would give the rules about dues and evictions moments with no stall. It did on three cores of its own, but not
beside two other clusters. Those rules now count a case that held with no need of its excuse. What breaks them is unchanged.
