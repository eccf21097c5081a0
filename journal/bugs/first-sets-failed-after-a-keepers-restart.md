# A process's first sets failed after a keeper's restart

- **Found by** a model that tested the cache, as a lead with no script.
- **How it showed.** Another process waited until the next keeper answered. A batch of 64 then failed whole and at once, 12 times of 12, with a timeout of 20 s.
- **Wrong guesses.** That the new keeper was slow to claim, or to listen for other hosts. No set failed in 192 restarts that the setter's own process had waited for, with a pool that was full or not, shared or private.
- **Cause.** A restart takes 20 ms, and a process's thread looks at its keeper every 100 ms. Until then a set borrowed a link to the last keeper. A link that was given back after the next hello could also fail one later set.
- **Fix.** A link that has ended is passed over. If the process has not greeted the present keeper, the call does so itself, so the capacities still come before any set. The same case then lost no set in 64 restarts.
- **Rejected.** Waiting for a keeper that does not listen yet. Nothing tells a restart from a keeper that cannot start, and sets would then each wait a timeout.
- **Cost.** One `poll` for each call that asks the keeper, and one `connect` while there is none.
- **Test.** `test_the_first_sets_after_a_keepers_restart_are_stored`.
