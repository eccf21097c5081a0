# An add's id was refused after a part of its extent was put back

- **Found by** the model that fixed hand-overs, by reading.
- **How it showed.** A worker accepted an extent of 4 blocks, released one and put back the rest. Repeating the add with its id then failed, as naming "another offer, of 3 blocks".
- **Cause.** The put-back writes a new record, whose only size was that of the blocks in it.
- **Fix.** The record ends with the size of the first add. An acceptor reads that beside the blocks' list, and writes it again if it puts the extent back. The terms have no spare field, and 0.3.0 reads nothing past the gaps.
- **Cost.** Eight bytes in each record, and one more load for an extent's accept, in the same round trip. A repeated add takes one more round trip. A worker of 0.3.0 that puts a part back still loses the size.
- **Test.** `an_id_keeps_its_size` in `test_extents.py`.
