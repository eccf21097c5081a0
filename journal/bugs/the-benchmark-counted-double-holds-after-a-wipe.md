# The benchmark counted double holds after a wipe

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** On 23 machines, `--merge --wiped` counted 13,270 blocks with two holders after a device's power loss. Stamps, audits and `check` were clean. On one machine it counted 386.
- **Cause.** The benchmark's own. A wiped device counts incarnations from 1 again, and a deployed run has no coordinator to tell of the wipe. So a worker entered its new claims in the life of its lost ones. Their writes succeeded, which the merge takes as proof that the life stood when others were granted its old blocks.
- **Fix.** In a deployed run, a life also ends when the library says that one of its claims is lost. The merge is unchanged, and the same run then counts none. The run on 23 machines was not repeated.
- **Elsewhere.** The library compares tenancies with the device's id, and permits carry it in their era. The audit starts over at each new memory. `check` compares numbers only to stop waiting early, and then still needs a word that names the worker. `Worker.incarnations` can repeat, which its reference now says.
- **Test.** `Bench.AWipeThatNobodyTellsOfEndsALifeThoughTheIncarnationRecurs`.
- **Cost.** In a deployed run, one more call for each device in each turn of a worker.
