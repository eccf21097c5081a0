# Tests that failed by chance

Found by a model that read the failures of CI.

| Test | Cause | Fix |
|---|---|---|
| The benchmark's `cleans_up_however_it_is_stopped` | ThreadSanitizer makes a file in the temporary folder as a process starts, and leaves it if the process is killed just then | The test ignores that one name |
| The paused keeper's | [A fault of the keeper](paused-keeper-takes-its-device-for-silent.md) | Mended |
| The history's processes, under ThreadSanitizer | They were forked, and a forked child can wait for ever for one of the sanitizer's locks | `posix_spawn` |
| `down_needs_no_configuration` | A daemon made a file again while the test removed the folder, so the removal failed | The harness repeats such a removal, in this test and five like it |
| Seeds 7352 and 507199 | The simulation used a worker, and a device, that it had just ended | It waits, or asks only one that runs |

No cause is known for the earlier failures of a short history, of the test of bans and of a second test of the benchmark. None came again. `metrics-count-calls` broke once in a long history at the brim, and its tapes were lost.
