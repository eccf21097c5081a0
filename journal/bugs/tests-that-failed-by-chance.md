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

## Two more, from the full CI

| Test | Cause | Fix |
|---|---|---|
| `test_a_holder_reads_nothing_once_a_siblings_store_is_lost` | An idle worker loads once a second. If the bystander did so in the lost past, its host was rightly fenced. With 3 s of lost past that happened on both transports, and on neither if it was paused | The test pauses it |
| `test_a_manager_whose_disk_hangs_stops_when_told`, under TSan | `spdlog::shutdown` destroyed the logger while other threads ran | The manager ends only the pool that writes the messages |
