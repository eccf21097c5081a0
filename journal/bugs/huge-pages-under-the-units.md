# The steps for huge pages left the device's unit restarting

- **Found by** a model that tested 0.5.1.
- **How it showed.** "Permission denied", about 40 times in 25 s. And the pages were reserved only until a reboot.
- **Cause.** Only root can make a file in /dev/hugepages, and the unit runs as its own account.
- **Fix.** The unit makes the file at each start, and the manual's steps write to /etc/sysctl.d.
- **Test.** `test_a_machine_with_a_whole_pool_on_huge_pages_reboots_promptly`.
