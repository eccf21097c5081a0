# A removed `[[device]]` in a live one's place ended that one's claims

- **Found by** a model that read the code of the commands, and models that tested its fixes.
- **How it showed.** An entry was deleted, or two were swapped, and a removed entry took a live one's index. `up` freed the live device's memory, and agents told their workers that it had left the pool. A host that booted with such a file did without the device until its agent was restarted.
- **Cause.** Each took `removed = true` at an index to be about the device that it knew there.
- **Fix.** `up` frees no memory for an edit. `device remove` does, since it has seen the pool record the removal.
  An agent believes the file only if the removed entry has the address and blocks that it knows, and no live entry has that address. Any other removal it learns from the policy. It takes back a device that it has never attached to, once the file is mended, and answers the leak check there again.
  Running daemons also ignore a file that is plainly shifted, which only keeps the device in service. They follow a swap, since a model that tested this saw them refuse its undoing for good.
- **Cost.** A host that missed a device's last change of address, or whose next device has that address, hears of the removal from the other devices, within 4 s. If `device remove` is killed in its last second, or is of 0.3.0, the memory stays until `down --device`.
- **Tests.** In `tests/commands/test_up_endings.py`, those with `removed_device` in their names.
- **Failed attempts.** `up` alone compared the addresses before it freed memory, and the agents still ended the claims. Then only a shorter file was ignored, and adding a device defeated that. Then only a known address counted, and an unknown one defeated that. No comparison of two files can tell every case.
- **Not chosen.** Agents could go by the policy alone. A host that is cut off together with the removed device would then go on using it, although its own file says not to.
