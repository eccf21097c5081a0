# A hung disk under every manager stopped fences for silence

- **Found by** a model that tested the pool under stress.
- **How it showed.** Once each manager was stuck in saving a change, a dead host was not fenced.
- **Cause.** A manager saved the policy on the thread that watches the beats.
- **Fix.** It uses its file on a thread of its own, and `health` names a disk that has hung for 10 s.
- **Cost.** A thread in each manager.
- **Test.** `tests/faults/test_fault_managers.py`, `every_managers_disk_hangs`.
