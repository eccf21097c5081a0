# An offer's room is pledged whole

An offer of over 4,095 blocks takes several requests, and a killed server can cut any request short. A refusal for quota must
still leave the claim with its giver. There were three ways.

| Way | Why it was or was not taken |
|---|---|
| Let the giver take its words back while the record is `writing` | An offered word does not name its giver, and any host may write any list into a record. A host could list another's hand-over, take it "back", and read it |
| Send the whole chain in one request | A request's log records must fit one staging ring, and a kill would still cut it |
| Count the whole offer with its first word | Taken |

The device finds the offer's record by itself: it is the caller's `writing` record whose list goes on with the request's first word. So the wire format
is unchanged, and workers of 0.3.0 are covered once their device is upgraded. Nothing new is stored. A server that starts reads the `writing` records,
and counts the rest of each list whose first word has passed.

The pledge is part of the receiver's `offered` count, and not a count of its own. Managers move a quota's parts between devices by those counts, so a pledge
that they could not see would have let a host pass its quota. The pool's total leaves pledges out, since those blocks are still owned or free.
At first it did not, and `status` showed all of a half-made offer as offered.
