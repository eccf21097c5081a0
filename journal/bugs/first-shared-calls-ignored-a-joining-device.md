# A new process's shared calls ignored a device that it had yet to join

- **Found by** a model that took the fixtures' waits for every device out of the tests.
- **How it showed.** If a device was slow for 0.5 s as a cache was opened, gets missed, deletes gave `None` and clears `False` at once, whatever the timeout.
- **Cause.** A call waits for connections that owe an answer, and with no credential there was no connection.
- **Fix.** A missing credential is waited for as an answer is: for a tenth of the timeout, from when the process first knew of the device.
- **Cost.** While a device is down, each new process's first shared call takes that long.
- **Test.** `tests/cache/test_first_calls.py`, of which 7 of 12 failed before. The fixtures no longer wait.
