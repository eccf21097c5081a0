# An asyncio call hung in a nested run of its loop

- **Found by** a model that tested the clients.
- **How it showed.** Under `nest_asyncio`, as in notebooks, a call inside `run_until_complete` never ended, and the loop logged "cannot enter context" without end. 0.3.0 did not hang.
- **Cause.** [Tasks go on inside the reader](aio-hangs-at-exit-after-a-signal.md) that collects outcomes. The nested run could not enter that reader's context again.
- **Fix.** The reader registers itself anew before it collects, so a nested run has a fresh one.
- **Cost.** One `add_reader` for each turn of the loop that collects outcomes. It makes no system call.
- **Test.** `nested_in_another_calls_task` in `test_aio_endings.py`.
