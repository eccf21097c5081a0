# Half of all shared clears returned False

- **Found by** a model that tested the connectors of 0.5.0 with default options.
- **How it showed.** 14 of 30 clears took 1 s and returned False, with no fault.
- **Cause.** A clear ends by reading each device through the worker. `GrantReader::survey` queued those reads without waking the library's thread, which in an idle process sleeps for 2 s. The tests' long timeouts hid it.
- **Fix.** It wakes the thread.
- **Cost.** The keeper's surveys do so too, a few times a second.
- **Test.** `test_an_idle_process_clears_within_the_default_timeout`.
