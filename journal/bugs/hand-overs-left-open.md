# What the fixes to hand-overs leave

Found by the model that made those fixes, by reading.

| Fault | Why it stays | Test |
|---|---|---|
| `extent release --tag` can say "Released." while a late worker of 0.3.0 holds a hand-over, if it has accepted none since its device was upgraded | Only a device of 0.3.0 saw the accept, and neither it nor the worker keeps a trace of it | `test_open_extents.py` |

[The device answers for such a worker](release-by-tag-says-released-while-held.md) once it has seen it accept one. Before that, a paused holder and an idle worker with a plain claim leave the same bytes and send the same nothing.
Counting the blocks of all those workers would keep every release by tag from ending while one of them runs. Counting those that have ever read the requests would do the same for each that has closed a reserve or a listener.
The fault ends with that worker's next hand-over, or its upgrade.

A model that tested the fix found a second way to the same answer. That library leaves a claim out of its listing while it tries to give it away, so a holder that kept retrying a refused give was missed in 11 of 12 runs.
The attempt: the device gave no answer for a read if the worker had looked at another host's inbox since the last. The holder's blocks then counted as outstanding. But a worker of 0.3.0 that made a plain give every 10 ms never answered either,
and held up a release of a tag that it had never had. That is far commoner, so it was left out. The test is `trying_to_give_away` in `test_open_extents.py`, which is expected to fail.

Two others break no promise. A hand-over that the program did have, and puts back in a full inbox, is released with its other claims if its `close` times out. And if the device is killed between a record's CAS and the next word,
and that worker then dies and is replaced, the offer's blocks wait for its deadline.

`handover.pml` has offers of several requests, with their pledges. No model has provisional accepts, or an add that is sent once. The simulation has offers of several requests, and so has the history's `several_requests`. On 0.3.0, one of that scenario's two runs lost a give.

**Closed since:** workers of 0.3.0 are refused, and both tests pass with those of 0.4.0, in `test_extents_upgrade.py`. The wait for an offer's deadline is [still open](dead-workers-wait-for-their-agent.md).
