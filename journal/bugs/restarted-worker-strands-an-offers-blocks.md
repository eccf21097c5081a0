# A restarted worker stranded its offer's blocks

- **Found by** a model that followed other models' leads.
- **How it showed.** A worker was killed within a large give or accept, and restarted at once. Up to 109 GiB stayed offered until the deadline, and `extent release --tag` said that the device did not answer.
- **Cause.** A record names a slot but not its epoch, so the cleaner took the slot's next worker for the one that was at work.
- **Fix.** A slot is swept before it is used again, so the cleaner looks at a word that the party would still own: a giver's last, or an acceptor's first. Chains are cut into requests of like size, so that a party between two requests always owns one. A release by tag waits 5 s for a stalled party, and then counts the offer as outstanding.
- **Cost.** Two more loads in each round for each record that is stuck.
- **Test.** `LargeOffers.OneWhoseGiverDiesIsFreedThoughItsSlotIsTakenAgain`, and the same for an acceptor.

The state word has no room for an epoch, and an acceptor may not write the body. One case still waits for the deadline: the device is killed between a record's CAS and the word next to it, and that worker dies and is replaced before it can go on.
