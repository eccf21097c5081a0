# `down` for a retired device freed its neighbour's memory

- **Found by** a model that followed the other models' leads.
- **How it showed.** On a machine with two devices, the runbook's `tenure down` said to stop the other device first, and then deleted its memory too.
- **Cause.** `down` knew only the whole folder, and its refusal advised the step that lost the data.
- **Fix.** `down` frees removed devices' memory whatever else runs, and its refusal says what a later `down` would end. The runbook uses `down --device N`, which touches nothing else even if the neighbour is stopped.
- **Cost.** None.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_retired_device_gives_its_memory_back_alone`.
