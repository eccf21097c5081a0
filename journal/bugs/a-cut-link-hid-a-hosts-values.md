# A host that was cut off from one device set values that no other host found

- **Found by** a model that tested the cache behind proxies. 0.5.0 has it too.
- **How it showed.** Host 0's link to device 0 was down. Its sets went to device 1 and returned `True`. Host 1 reached both, and missed half of them for as long as the link was down.
- **Cause.** Those keys' hints belong on device 0. The asker found an empty bucket there with no flag, and asked nobody. Asks also went through any device, even one at which the holder did not listen.
- **Fix.** Such a keeper is missing from that device's roll. The roll now comes with each load of hints, in the same request. If it lacks a keeper that the process has seen on any roll, the call loads all rolls. It then asks every member for the keys of that device, each through a device that has it.
- **First attempt.** Loading the rolls after every miss found 200 of 200, but doubled the round trips of each miss in a healthy pool, which two tests forbid.
- **Rejected.** Failing a set whose hint cannot be published would fail half of all sets while a device is down.
- **Cost.** 128 bytes and one logged access in each request for hints. While some keeper is missing from a device, one more round trip for others' values, and three more for a miss there.
- **What is left.** A keeper stays on the roll until its host is fenced on that device, so its values can miss until then. A keeper that started after the cut is not known to a process until that has loaded some hint from a device which the keeper reaches.
- **Test.** `test_the_values_of_a_host_that_is_cut_off_from_one_device_are_found`.
- **A tester of the fix**, a model, stalled the asker's link to the other device for one call. The asker took the rolls that it could load for all, forgot the holder, and missed until some call loaded hints from that device. It now forgets keepers only when every device has answered. While a device is down, a keeper that has left therefore costs each call that round trip. The test now stops that device too.
