# A keeper took its own pause for its device's silence

- **Found by** a model that read a failure of the tests under ThreadSanitizer.
- **How it showed.** After the keeper had been paused, a patient user's `set` returned `False` with the device well. The test of a paused keeper failed so by chance.
- **Cause.** A probe that was under way counted as unanswered for the whole pause. Any request with a short timeout then closed the device's blocks to every user, until the next probe.
- **Fix.** Time in which the keeper did not run is not counted.
- **Cost.** None.
- **Test.** `test_a_keeper_does_not_take_its_own_pause_for_its_devices_silence`.
