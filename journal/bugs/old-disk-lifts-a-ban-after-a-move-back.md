# A manager's old disk lifted a ban after a forced move back

- **Found by** a model that tested [the fix for rebooted old servers](second-pool-on-a-rebooted-old-server.md), which caused it.
- **How it showed.** After a move, all memory and the manager's disk were lost. The device was moved back by force, and a host was banned. When the manager's disk returned, the host was live again.
- **Cause.** New memory took the old founding from the file `moved`, but only the move's counter. So the new history used the lost one's counters again, and an unban at 521 beat the ban at 518.
- **Fix.** New memory takes no founding from the file. It begins with a `server` that names nobody, under the counter 0. Empty managers leave it out of use, and begin a later founding after a forced move.
- **Not chosen,** each by reasoning. A founding one higher lets the file override later moves. A manager that founds anew must remember where its founding came from, across restarts and rivals. A leap of the counter only makes the fault rarer.
- **Test.** `test_a_managers_old_disk_lifts_no_ban_after_a_forced_move_back`.

## Open

Any name that a manager has outranks the mark. So a lone manager whose disk and `cluster.toml` are both from before the move puts the rebooted old server back into use, as in 0.5.0. The first fix covered that, at the price of this bug.

The expected failure is `test_a_lone_manager_with_a_disk_from_before_the_move_does_not_name_a_rebooted_old_server`.
