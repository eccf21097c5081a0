# A prompt evicted its own head, and counted pages that it had evicted

- **Found by** two models as testers, with the guide's own loop.
- **How it showed.** In room for 64 pages, 48 hit, `set_prefix` stored 64 more, and then none hit. On a host with no blocks in a full pool, it returned 100, and the next get loaded 6 to 28.
- **Cause.** It stored the tail first, and only touched `before`. One refusal let a set evict, even on a host that held a tenth of its share.
- **Fix.** It stores the head first, dates each page just before the one before it, and tells the keeper to spare all that is as new. It stops at the first page without room, and counts only those that it then finds. A set on a host that is well below its share waits for the managers before it evicts.
- **A wrong guess.** The worker's share in the figures looked like the test for waiting. But that is only what it holds and its next step, so a newcomer is at its share whenever it is refused. An even share for each host stands in, until a wait has been in vain.
- **A mistake in that fix,** which a tester found: a reader that kept all other values in use made 2 to 15% of the calls store nothing. A call that finds no room now dates its pages again, and asks up to three more times.
- **Another,** which seed 7 of the simulation's `--evictions` found: a waiting set claimed every 5 ms, the managers took that for its pace, and another cache gave 13 blocks for a need of one. It now claims twice a round.
- **Tests.** `test_a_prompt_that_outgrows_its_room_keeps_its_head`, and `test_a_host_far_below_its_share_waits_for_room_and_evicts_nothing`.
- **Cost.** A growing host's sets take the managers' pace, in rounds of 0.1 s. One set waits in vain when a small cache first meets holders that give nothing back.
