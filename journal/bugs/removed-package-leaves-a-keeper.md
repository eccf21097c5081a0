# Removing the Debian package left a keeper running

- **Found by** a model, by reading.
- **How it showed.** With the agent stopped and `prerm remove` run, a keeper that the agent had started went on running.
- **Cause.** The agent's unit has `KillMode=process`, so that such a keeper outlives a restart. `prerm` only stopped units.
- **Fix.** It then removes the keepers' sockets in `/run/tenure`, on which a keeper of any version ends.
- **Not chosen.** `tenure down`, which would also free a device's memory on that machine.
- **Limit.** A keeper whose `socket` is elsewhere still needs `tenure down`.
- **Test.** `test_removing_the_package_ends_a_keeper_that_the_agent_has_started`. It runs the real script, with a stand-in for `systemctl`.
