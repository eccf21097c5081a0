# Two large gives of one worker shared a record

- **Found by** a model that checked histories of calls.
- **How it showed.** With no fault, about one `give` in 15 returned and its claim never arrived, when threads of one worker gave claims of over 4,096 blocks to one host.
- **Cause.** Two calls of one slot send the same CAS to win a record, and a call that finds the word it meant to write takes that for its own win. The slot kept a record from its other calls only while that CAS was in flight. A large give made one more round trip between reading the inbox and picking a record, so it could pick one that a sibling call had just won.
- **Fix.** A call has its record in hand from before its first CAS until it has done with it, and other calls pick among the rest. The extra round trip is gone too.
- **Cost.** None.
- **Test.** `LargeOffers.OfOneWorkerNeverShareARecord`.

Counting the word as a win only after a resend would not have been enough: a call whose first sending is lost sees its sibling's word after the resend.
