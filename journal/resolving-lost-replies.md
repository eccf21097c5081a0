# A lost reply is resolved by sending the CAS again

**Problem.** When a connection breaks with CASes unanswered, guessing "lost" leaks blocks and guessing "won" grants them twice.

**Options.**

1. Reconnect, read the words, and work out what happened: the first design. It needs a second path for each of claim, release, give and
   accept, which only runs after a fault and so is the least tested.
2. Request ids, with the device remembering answers. Real devices have none, and the memory must survive a kill.
3. Send the same CAS again. A miss returns the word that it saw, so the repeat *is* the read. If that word is the one that we wanted to
   write, the first sending won.

**Chosen: 3.** It is eight lines in `Port::Pass::settle`, shared by all four operations. It rests on two rules that option 1 needs as
well: the device drains the old connection before it admits the new one, and a slot never has two CASes unresolved on one word. The
second is a bit for each block (`Port::is_mine`), set from before the claim is sent until the release is resolved. Without it, a table
read that was in flight could show a block as free while the worker was claiming it, and a repeat would take the first claim's word
for its own. The model shows both violations with the rules switched off.

**What did not carry over.** The trick needs the new word to name the sender. Offer records first named every manager as party 0, so two
managers' CASes were identical and each could take the other's for its own. Modelling found that before it ran; a manager now makes up
a party number for each offer.

**A wrong guess.** A link was to count as alive whenever bytes moved. But a stopped device's kernel goes on accepting a busy worker's
requests, so such a link never looks quiet. Bytes now count only in ticks with no new request.

## What waits out an outage

An attempt must outlive its caller's timeout until its outcome is known, so an outage costs memory. Half-hour soaks with outages of seconds never
showed that the cost had no bound. Leaving a device dead and watching one worker did:

| With | The worker grew by | Because | Now |
|---|---|---|---|
| One of two devices dead | 190 bytes a claim: 56 to 215 MB in 20 s | Claims that are watched for silence were dropped from the front only, and the front one was stuck on the dead device | 18 MB, flat |
| The only device dead | 900 bytes for each claim that timed out | Each began an attempt, which only the device could end | 22 MB, flat |

Answered claims are now dropped from anywhere in the queue. Past 4,096 calls in progress with no device answering, a claim waits without an attempt,
and is looked at every 25 ms. Parking every claim would be simpler, but would add those 25 ms to each short stall.
