# `keys rotate` could take a device's last restart for a wrong key

- **Found by** a model that ran the whole CI.
- **How it showed.** `test_under_up_every_key_is_replaced_with_no_claim_lost` failed three times in one run, in the slower builds: the command exited with 1 and said that device 0's key was wrong or revoked. Nothing was lost.
- **Cause.** The command asks under the new root, and then under the old one if a device did not answer. A device that was restarting at the first question had dropped the old root by the second, and that refusal replaced the first outcome.
- **Fix.** A refusal of the old root replaces nothing, so the device is asked again. One that refuses the new root too is still reported.
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_a_device_that_refuses_only_the_old_root_is_not_said_to_have_a_wrong_key`, whose relay forces that order.
