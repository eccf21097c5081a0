# A drain that was called off beside a dead device emptied the cache

- **Found by** a model that tested the new hand-over.
- **How it showed.** Sets went on failing after `quota none`, and 30 s later every block was given back.
- **Cause.** Only a reading of every device could end the keeper's leaving.
- **Fix.** The devices that answer decide, both for that and for the last eviction.
- **Test.** `test_a_drain_can_be_called_off_while_a_device_is_down`.
