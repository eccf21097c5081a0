# A device's id was read while another thread blanked it

- **Found by** CI, once: the thread sanitizer ended a device in `test_a_device_that_is_put_back_with_its_disk_becomes_a_new_one`.
- **Cause.** A device that finds its memory rolled back blanks its id with an atomic store. `Device::info` gave a reference to that word, and the acceptor and the news of moves read it plainly.
- **Fix.** `info` returns a copy, and loads the id atomically. It costs nothing.
- **Test.** That one, by chance. No test forces the race.
