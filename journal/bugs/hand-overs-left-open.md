# What the fixes to hand-overs leave

Found by the model that made those fixes, by reading. None has been shown on the real system, so none has a test.

- A worker of 0.3.0 gives no answer to a request by tag, so `extent release --tag` can say "Released." while a late one holds the blocks.
- An extent, or a claim that is put back after its program had it, is freed if the inbox is full until `close` times out.
- If the device is killed between a record's CAS and the next word, and that worker then dies and is replaced, the offer stands until its deadline.
- If the device is killed between a put-back's renewal and its offer, a raw store can stay in the block.
- A fenced incarnation's records count against the inbox until a cleaner comes. An add on a draining device is refused as `quota`. An id cannot be repeated after a part of its extent was put back.

The models have none of the new steps: pledges, provisional accepts, and an add that is sent once. `handover.pml` still has a giver that waits for room, which pledges made needless. The history check has no offer of several requests; the simulation has.
