# A release by tag said "Released." while the blocks were held

- **Found by** a model that tested the control plane.
- **How it showed.** One of two holders was 0.5 s late. The command exited with 0 and withdrew the request, so that holder never heard it.
- **Cause.** Accepted hand-overs have no record until their worker writes one. Once any record had the tag, the command waited 50 ms and took silence for nothing held. A worker also took a hand-over for recorded when the inbox had been full.
- **Fix.** Before a worker first accepts a hand-over on a device, it stores a word that says it will answer. Once it has recorded what it holds under every tag that is asked for, it stores a digest of those requests. Until then all its blocks there count as outstanding. The word is one that the guard already let a worker store, so devices need no change.
- **Cost.** One round trip before a worker's first hand-over on each device. A paused worker that has ever accepted one holds up every release by tag of its host.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_a_release_by_tag_waits_for_a_holder_that_is_late`, and the test after it.

A time in place of the digest would not do: a device stamps a request before it runs it, so a later stamp does not show that a read saw an earlier store.

**Workers of 0.3.0** store no such word, and at first were judged as before. A paused holder and an idle worker with a plain claim leave the same bytes, but the device sees more than bytes. It knows the chain by which such a worker accepts a hand-over.
From then on that worker reads its host's requests for as long as it holds blocks, and lists what it holds before it reads again. So the device stores the word for it: at that accept, and at each read for the one before on the same connection.
The command rings again if it has waited 60 ms, so it takes about 0.1 s longer with such a holder. The test is `late_holder` in `test_upgrade.py`. [One case is left](hand-overs-left-open.md).

A model that tested this found three faults in it. Such a worker never tries again to list what a full inbox had no room for, so the device now stops answering for one that was asked at such a time (`no_room_to_list`). It forgets that if it restarts.
With no agent to ring, the two reads took longer than the command waited, and a mistyped tag passed as released; it now waits 2.25 s for answers, where it waited 1.25. And a device that goes back to 0.3.0 keeps the word but does not renew it, so the commands must go back with it.
