# A manager with a hung disk never stopped

- **Found by** a model that tested the fixes, as a lead.
- **How it showed.** It outlived SIGTERM.
- **Cause.** It joined the thread that waits for the disk.
- **Fix.** It gives that thread 2 s, and then exits without it. A save replaces the file whole, so none is torn.
- **Cost.** None.
- **Test.** `stops_when_told` in `test_fault_managers.py`.
