# A close destroyed a hand-over that found the inbox full

- **Found by** a model that followed other models' leads.
- **How it showed.** A cancelled accept had won a hand-over, another give took the record that it left, and an orderly close freed the contents.
- **Cause.** An accept gave up its record before it knew that it would not need one again, and a close did not wait for room.
- **Fix.** A hand-over keeps its record while it is [provisional](cancelled-accept-then-close-loses-the-give.md). In a full inbox a put-back ends that record and begins it again in one request. Any other put-back that finds no room holds up a close until that call's timeout.
- **Cost.** One more request after each accept of a hand-over, which nobody waits for. A give to a full inbox that has an accepted hand-over's record looks again for 40 ms before it is refused.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_a_cancelled_accept_has_room_to_put_back_however_the_inbox_has_filled`.

The finder's script asks for more than the limit allows: it expects 256 other gives to succeed and the hand-over to stand too, which makes 257 open offers. Its 256th give is now refused, and stays with its giver. The test fills the inbox until a give is refused, and then makes the same check.
