# A device that was restored at a new address was never found out

- **Found by** a model that tested the core.
- **How it showed.** The snapshot was 2 s old, and nothing else restarted. Another host got all 8 blocks of a claim, and `health` was clean.
- **Cause.** An agent's mark lived in the channel of its beats, which it replaces when it follows a new address.
- **Fix.** The agent keeps each device's mark itself, and shows it when it attaches too. [Workers' counts](../every-worker-is-a-witness.md) would have fenced the holder as well.
- **Cost.** None.
- **Test.** `test_a_device_that_is_put_back_at_another_address_becomes_a_new_one`.
