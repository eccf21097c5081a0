# Two rare refusals that siblings caused

Each failed a test now and then on busy cores. They were found again by running that test's load for longer, with a print at each way out.

| Test | Cause | Fix |
|---|---|---|
| `test_runs_of_mixed_sizes_are_inserted_from_four_threads`: twice in 960,000 inserts | An insert gives up after six setbacks. Losses to its worker's other threads were not meant to count, but were told from a rival's by counts that are off while CASes are in flight | The device says when another party last worked. If none did, and the worker's other claims are being granted, the setbacks do not add up |
| `test_workers_of_one_host_are_not_refused_its_quota_on_many_devices`: once in six runs of 25 s | Devices are not read at one moment. A sibling that released on one and claimed on another counted twice: 1,610 blocks under a quota of 1,536, and a refusal after 4 ms | Such a reading is repeated, and the lower count of each device holds |

After the fixes there was no refusal in 1,330,000 such inserts, nor in four runs of the second load.
The first cause was a wrong guess all the same, and its fix is gone: see [the real one](run-counts-on-anothers-victims.md).

The first guess for the second was that siblings used up each move until the 0.8 s of patience ended. No such refusal was seen, but the longest wait was 0.66 s.
Looking every 2 ms instead of 20 made it 0.37 s, under another load on the machine, so a worker now looks every 0.5 ms for each device. On very busy cores the longest was then 0.53 s, so that race remains.
