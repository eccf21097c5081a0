# The log blamed a worker of earlier memory

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After new memory, a worker with no name was given that of one long gone.
- **Cause.** New memory counts incarnations and epochs from 1 again, and names were kept by those numbers.
- **Fix.** No name holds across new memory.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_no_workers_name_outlives_the_devices_memory`.
