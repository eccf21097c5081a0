# A large set made another cache give up twice its size

- **Found by** a model, while it made such sets succeed.
- **Cause.** A keeper claims block by block. Its worker took those claims for a pace, and told the managers that it wanted three times as many again, even after the set.
- **Fix.** For a value that is far larger than all it holds, the keeper tells its worker how many blocks it needs, and that caps the want.
- **A wrong step.** The need first ended with the claim for the last block, even if that was refused. One run in five then gave up half of the pool.
- **Cost.** A cache that goes on with such values reports its pace only from the second on.
- **Test.** `test_a_large_set_has_little_more_than_its_own_room_made`.

Five sets of 320 blocks each, beside a cache that had filled the pool:

| Way | Blocks given up |
|---|---|
| Before | 556 to 642 |
| One claim for all that the value lacks | 323 or 324. But it must fit one device, and shows no progress while it waits |
| That for a third of the timeout, and then single blocks | 323 to 642. On eight devices, three of five sets failed |
| **A stated need** | 323, on one device and on eight |
