# Of two servers for one device, the wrong one was shut, or neither

- **Found by** a model that tested the operator's commands, and one that recorded histories, both in the fix for [two servers](two-servers-for-one-device.md).
- **How it showed.**
  1. A manager with the old address admitted the shut server again while the other manager restarted. That one then shut the replacement, and its claims were lost.
  2. A manager's old disk did the same to a replacement whose policy had begun anew.
  3. The old machine booted, a manager with its address admitted the new memory, and block numbers had two holders for good.
  4. A command whose folder had the new address admitted the spare beside the running server.
  5. The managers of a copied folder shut the original's device.
- **Cause.** The memory with the higher `born` won, but any admission raises that, and a new founding starts it over. Being shut lapsed after 5 s. Managers looked only for the memory that they had seen, commands for none, and the list of addresses did not say whose it was.
- **Fix.** What counts is the order of the addresses, which only a manager that knows both can state. It ranks the later one higher, and leaves that rank on the old server, which then stays shut. Any memory at a former address counts. A command admits only a device that is being added. The list names its runtime folder.
- **Attempts.** Letting each manager's own address always win makes two managers shut each other's server when a device moves back. Ranking an address only once it served let a former server win that answered within that half second.
- **A second case.** A model that tested this fix gave one manager the old file again, and its ranks then shut the live server for one that no host used. Now a server with hosts is never shut while no host beats on the other, and `health` names both (`changed_by_mistake`).
- **A third case.** A model that tested the operator's tools gave the old file to a manager with a new disk and to one host, whose beats then let the live server be shut. A manager that has not used its address before now shuts no server that has hosts and a higher rank (`an_old_file_on_a_new_manager`).
  So a device moves back to memory that still serves only once the other server is stopped. If that one is out of reach just as the manager gets the old file, the move counts as meant.
- **Cost.** With no manager, a device that has lost its memory stays out of use; a command used to admit it. To move a device back to shut memory takes a manager that remembers the move, or `tenure down` there.
- **Tests.** `tests/policy/test_two_servers.py`, from `a_command_with_the_new_address` to `a_copy_of_a_folder`; `NewMemory.IsAdmittedByACommandOnlyForADeviceThatIsBeingAdded`. `IsNotAdmittedOnTheWordOfADeviceThatMayHaveBeenRemoved` now asks a manager what it asked a command.
