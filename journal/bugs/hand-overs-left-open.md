# What the fixes to hand-overs leave

Found by the model that made those fixes, by reading.

| Fault | Why it stays | Test |
|---|---|---|
| `extent release --tag` can say "Released." while a late worker of 0.3.0 holds a hand-over | That library neither answers nor records its accept, so it looks like any idle worker. Counting all such workers' blocks would keep every release by tag from ending | `test_open_extents.py` |

No reader of the pool can mend that. A worker of 0.3.0 ends a hand-over's record as it accepts, and stores nothing while it is idle, so a paused holder and a running worker with a plain claim leave the same bytes.
The agent could say which workers answer a question, but not whether they have read the request, and nothing while it is down. The fault ends when that worker is upgraded.

Two others break no promise. A hand-over that the program did have, and puts back in a full inbox, is released with its other claims if its `close` times out. And if the device is killed between a record's CAS and the next word,
and that worker then dies and is replaced, the offer's blocks wait for its deadline.

`handover.pml` has offers of several requests, with their pledges. No model has provisional accepts, or an add that is sent once. The simulation has offers of several requests, and so has the history's `several_requests`. On 0.3.0, one of that scenario's two runs lost a give.
