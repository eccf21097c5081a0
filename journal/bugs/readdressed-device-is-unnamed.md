# A device whose address had been edited was unnamed after a reboot

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** The address was changed everywhere to another name of the machine. All went on, until the next reboot.
- **Cause.** A server took its name only at its start.
- **Fix.** It takes the new one while it serves, once a manager says that it reaches it there.
- **Not chosen, or guessed wrong.** Following the file alone is wrong: in a move the old machine may get the file with the spare's address, and both would have one name.
- **Cost.** None.
- **Tests.** `test_a_device_whose_address_was_edited_serves_after_a_reboot`.
