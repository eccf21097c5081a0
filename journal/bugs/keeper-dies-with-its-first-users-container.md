# A keeper died with the container of the user that had started it

- **Found by** a model that read the manual. Another saw that of two accounts that start a keeper at once, one gets `Permission denied`.
- **Cause.** The keeper was that user's descendant, with its account, umask and limits. Its log was the first account's alone until the keeper had shared it.
- **Fix.** The user asks the agent, which runs `tenure cache --on-demand` from its own program. The agent's unit has `KillMode=process`, so that its restart leaves the keeper alone. Users no longer need `tenure` on their `PATH`, or write access to the agent's folder.
- **The user still starts one** if it has named a `keeper_command`, if the agent's attempt has failed, or if the agent is of 0.5.0. The first bug remains there. It does not while the agent is only away, or a restart of the agent would put the keeper in a user's container after all.
- **A tester of the fix** gave the agent 1 GiB of address space. Its keepers detached and then failed to map the index, so every set failed. The user now also takes over after three starts in a row that have left nobody holding the keeper's lock.
- **The race of accounts** was worse than it looked. A start that failed, even the agent's, left the log to its own account for good, so no other could start a keeper. The log and both locks are now made with no name, shared, and then linked into place. The socket is shared under another name and renamed, since a user that is refused there gives up for 250 ms. Where files cannot be made so, as without `/proc`, they are made as before. Only the log has a test, since the other gaps last microseconds.
- **Rejected.** A keeper inside the agent's process would end at each of its restarts, and stall its beats.
- **Cost.** A keeper now ends with the agent's container, if that has one, and takes its CPU set. The unit was not run under systemd.
- **Tests.** `tests/cache/test_keeper_start.py`.
