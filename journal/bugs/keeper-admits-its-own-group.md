# A keeper outside the agent's group admitted its own

- **Found by** a model, by reading.
- **How it showed.** The agent's socket was given to a group that the keeper's account is not in. The keeper's socket, index and locks then had mode 0660 and the keeper's own group, whose members may not join the agent.
- **Cause.** `share_like` copied the mode even when it could not copy the group.
- **Fix.** The keeper's group then gets only what the agent's socket gives to anybody.
- **Cost.** Those who are in both groups lose the cache. The others in the agent's group never had it: put the keeper's account into that group.
- **Test.** `test_a_keeper_outside_the_agents_group_does_not_admit_its_own`.
- **A tester of the fix**, a model, found that an inherited index kept its group and mode. So an upgrade left it open to the wrong group, and a restart in the right group shut that one out. A keeper that owns the index, or is root, now sets both when it inherits it. `test_an_inherited_index_takes_the_rights_of_the_agents_socket` shows that.
