# Two servers for one device both grant its block numbers

- **Found by** a model that tested the device.
- **How it showed.** A device was started on a spare machine while the old one ran, and one host kept the old address. Two hosts held the same numbers, on different memory. A ban did not reach the old server, and `health` was clean.
- **Cause.** Nothing ties a device's index to one memory. To the old server, managers that have left it look like managers that are dead, and claims must then go on.
- **Fix.** **Open; none was tried.** A manager that sees an address change could refuse to admit new memory while the old address answers with other memory, and with several devices the policy could name each one's memory. Ending the old server's claims was rejected, since a mistyped address would then destroy them.
- **Cost.** None.
- **Test.** `tests/cluster/test_known_bugs.py`, expected to fail.
