# A dead worker's blocks can take longer than promised

Found by a model that listed the promises, and set the pages against each other.

| Case | Cause | State |
|---|---|---|
| It dies part of the way through a give or an accept | A record that was half made or half taken was left alone for 3 s, even if its worker's slot was fenced | **Fixed:** such a record is withdrawn in the cleaner's next round, for one more load of each record that it finds unfinished. `OfferCleaner.FreesWithinASecond*` shows it. If a new worker had the slot first, it still took 3 s, or until the deadline, since a record names no epoch. The word has no room for one, so the device now marks such records as abandoned when it opens the slot again, for a scan of 2 KiB a head |
| It dies while its agent is stopped, and a sibling beats for the host | Only the agent can see the death, and only it may fence a slot | **Fixed** since: [its siblings watch its lock](../who-vouches-for-a-host.md) |
| Its host shuts down while blocks are on offer to it | [The incarnation must live](agent-restart-destroys-waiting-hand-over.md) for the offer's sake, and only the agent may fence a slot. Version 0.3.0 freed all in 10 s, and destroyed the hand-over | [**Fixed** since](shutdown-keeps-blocks.md) |

The last could be mended by a manager that fences the slots of a silent host and spares its incarnation. That was not built at first. It is a new command and a new sweep, which the guard, the audit, the model and the history check would all have to learn,
and it would take a living worker's claims by a path that none of them has judged. The fault delays blocks, and loses nothing.

The tests are in `large_offers_test.cc` and `test_stopped_agent.py`.

Two other pages only misdescribed the system. Promise 11 left out the operator's release by tag, which the page on extents has always had, and seemed to let a giver's death destroy a finished give.
Promise 10 did not say that a restart is of a process, within the silence timeout if it is an agent that was killed.
