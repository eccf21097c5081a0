# Deleting a `[[device]]` above a removed one ended a live device's claims

- **Found by** a model that read the code of the commands.
- **How it showed.** The removed entry took the deleted one's index. `up` freed the live device's memory, and agents told their workers that it had left the pool.
- **Cause.** Each took `removed = true` at an index to be about the device that it knew there.
- **Fix.** Running daemons and `up` ignore a file that has a later, removed device in the place of a live one. Their output says why.
  An agent that starts with such a file ended the claims too. It now keeps the device that its state names, if the removed entry has another address.
- **Cost.** A host that missed a device's last change of address hears of its removal from the other devices, and not from the file. A manager or a device that is started by hand with such a file was not tried.
- **Test.** `tests/cluster/test_up_spares_claims.py`, `test_no_claim_is_lost_when_a_removed_device_slips_into_a_deleted_entrys_place`, and the test after it.
- **A failed attempt.** `up` alone compared the addresses before it freed memory. The memory stayed, but the agents still ended the claims.
- **A wrong guess.** At first only a shorter file was ignored. A model that tested that fix added a device after the deletion, and `up` freed the memory again.
