# A holder's shared values miss for a while when its cut link comes back

- **Found by** a model that tested the cache's fixes.
- **How it shows.** A host that was cut off from one device held 300,000 values, and others hit them. For 2 s after the link came back, 139 of 473 single gets missed. Nothing is lost.
- **Cause.** The keeper is back on that device's roll before `HintUpkeep` has published its hints there. Askers then take an empty bucket at its word.
- **Fix.** A device marks a host that joins its roll as a newcomer, until the keeper says that its hints are there. The marks come with each load of hints, and a miss beside one asks every member.
  An asker also goes by the roll that came with the hints, not by a later one, on which the holder may be by then.
- **Not chosen.** Enrolling after the hints would fail the host's sets on that device for as long. Taking back the declaration that hints have moved reaches no asker that has already seen it.
- **Cost.** 128 more bytes for each load of hints, and three more round trips for a miss while a newcomer publishes.
- **What is left.** A host that is cut off and not fenced stays on the roll, and cannot tell that device of its new values.
- **Test.** `test_values_hit_while_their_hints_come_to_a_device_that_is_in_reach_again`. Its first form held up the keeper's whole link, so that no ask could pass either, and it failed with the fix too.
- **Also seen.** In one of three runs with threads held up at random, some of the 512 keys of that test missed in every pass for 30 s while the link was still cut. The first key's hint belonged on the cut device, so the asker loaded only that roll and never learnt of the holder. It now loads another device's every 100 ms.
