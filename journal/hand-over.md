# A hand-over that nothing destroys

A hand-over has contents that exist nowhere else, and its giver has been told that it succeeded. In 0.1.0 it could be lost in
six ways: a refused give, an asyncio cancellation within 1.2 ms, a pause of 4 s, an accept of part, and a timeout in either call's
last steps. All had one cause. A give and an accept were each four or five requests, and whatever stopped between them had to be
undone or was freed.

## The first design: put it back

At first an accept that timed out freed what it had won. A receiver that polled with timeouts of 20 to 600 µs lost 28 of 300 hand-overs.
The cure was to give the blocks to the worker's own host again. That worked, and each review added a special case:

| Found | Patched with |
|---|---|
| With the inbox full, 16 of 100 put-backs found no record | 32 reserved records |
| A release by tag missed the offer in 10 of 22 tries, and 15 of 6,000 repeated adds described a record that had ended | Rules for recognising an offer's twin records |
| Six extents came back with a stray store in them | Three CASes a word, to blank each block |
| Another worker could take a newer offer meanwhile | An excuse in the history check, and hasty acceptors that sat out half the time |

## The second design: one step

A request of CASes can now be a *chain*, which stops at its first miss. An accept is one chain: win the record, own the words, close the
record. A give is one too, and the device weighs all its words against the quota first. So a refused give has moved nothing, and an accept
has one moment of doubt, a round trip long. A timeout in that moment puts the offer back.

| Option | Why not, or why |
|---|---|
| A batch that is all or nothing | The device would have to lock every segment at once, and to undo or redo a whole batch after a kill. Only the quota ever needed it |
| A new operation for chains | An old device closes the connection on an unknown operation, and the worker's other calls share that connection |
| A first entry of zeros | Chosen. An old device refuses that one request, and counters, latency and the log see an ordinary CAS |
| Keep a late win in the library for its next accept | No other worker of the host could get it, and it would die with its process. It remains only for an inbox that is full |
| Move the record back from `accepted` to `ready` | The words' generations no longer match the body, and old janitors would take the record for garbage |
| Return the first N blocks of a hand-over and leave the rest on offer | The rest would have other offsets, and the next accept of the tag would get it in place of a whole claim. The accept fails instead |

**A wrong guess: that put-back could go altogether.** asyncio can cancel a task after its future has a result, so no protocol can
keep an accept from being undone. What remains is a plain give to the worker's own host, with no twin or reserved records.
An extent's blocks are renewed in the same chain, which blanks them. One cost remains: another worker can pass the offer over for four round trips.

**A wrong turn: 100 ms of grace.** In 0.2.0 a give or an accept that timed out during its commit waited up to 100 ms for the answer. That made
put-backs and open outcomes rare, but broke the rule that every call ends by its timeout. No call can both end on time and always know its outcome.
Now a give commits only while 100 ms, or half its timeout, is left, so with 0.2 s or more it knows as much as before. An accept keeps no such margin,
since that would delay every offer that arrives late in a poll, and a put-back loses nothing. A timeout of 0 still means one look.

**Stalls.** A janitor used to end any record that was unfinished for 3 s. It now waits for the deadline if the record names a live slot.
A record does not name the slot's epoch, so a dead worker's record also waits if its slot is reused at once. A record without terms has no
deadline and still ends after 3 s, and a giver whose terms took that long starts again before it moves a word.

The Spin model showed one more rule. A refused give and its retry list the same words, so whoever withdraws the first record must not free them.

## Finding an accepted hand-over by its tag

Keeping a record for each, as extents do, was the obvious way. But a decode server holds thousands of hand-overs, an inbox has 256 records,
and the release of a claim would have had to end its record. Instead the operator posts the request first, and each worker that holds
claims with that tag then writes one record for all of them. It costs nothing until somebody asks. The price is that a mistyped tag takes 1.25 s
to fail.

**A put-back that a drain refused.** The simulation reported accepts that were granted blocks "which no CAS of this call won". No block had two holders:
an accept had timed out after its win, the put-back had failed, and the worker had passed the blocks to its next accept, which the judge did not allow for.
But one trace showed why the put-back had failed. A device that drains refused the renewal, so the extent stayed in that worker and was passed on with its old bytes.
A drain now allows a renewal in a chain, and an extent that is passed on for want of room in the inbox is renewed first. Offering it without the renewal would have
left the bytes, and freeing it would have ended an offer before its deadline. The renewal and the offer are two CASes, so a stray store of the same host can still land between them.

**An add whose last reply is lost.** It reads the record to see whether its chain ran. If the record had ended by then, it took that for a lost race and added again, though the extent may have been
accepted and put back, or used and released (seed 158877). The serial cannot tell: four steps are one accepted offer, or two that were withdrawn. A word that is still as it was picked does prove that the chain stopped.
Without such proof the add now looks for its id, and fails if that is nowhere. Reporting success would be wrong when rivals took every block, and keeping ended records would fill the inbox.

**Overdue offers, one at a time.** A withdrawal takes three round trips, and a manager made them in turn for all heads. Agents hid that, since each clears its own inbox. With the agents cut off and a 60 ms round trip,
40 offers stood for 7.6 s past their deadline. A manager now clears 16 inboxes at once, and all of an inbox's offers together. All heads at once would put no bound on the lists of blocks in flight.
