# `extent add` blamed a removed device

- **Found by** a model that tested the commands.
- **How it showed.** With device 0 removed and device 1 down, it said "device 0: the device has been removed from the pool".
- **Cause.** It named the first device that the order could lie on.
- **Fix.** It names a removed one only if the order can lie on no other.
- **Test.** `test_an_add_blames_the_device_that_is_down_and_not_a_removed_one`.
