# Chance failures outside the cache, before 0.6.0

Found by a model that read each new test, and repeated the suites on crowded cores. The one failure of CI here was [the product's](up-read-another-clusters-file-as-its-own.md).

## Races of the tests

Both were found by reading, and never seen to fail by chance.

| Test | Cause | Fix |
|---|---|---|
| `test_a_host_above_its_share_is_marked`, `test_a_workers_name_cannot_reverse_or_pass_for_its_neighbours_figures` | They changed the page's data in one script, and read the page in the next. An answer that was on its way drew the real figures in between. Pausing the manager forced that | One script does both |
| `test_a_host_is_watched_on_a_device_where_its_agent_rested` | It waited until two hosts rested on each device, and read the logs again to choose them. A late beat in between would make three. Not forced | It uses what the wait saw |

One more failed once, on a busy machine: `ServerTest.AClientThatDoesNotReadSoonCannotSend/Encrypted` sent all of its 200,000 stores. They were zeros, and their echoes are packed to a few dozen bytes each, which the kernel's buffers can just hold.
That is from reading, and its sibling had the same cause. It now stores noise, under the same bound. No other model has read that change.

## Failures that only crowding gave

These tests were left as they are. Each failed on two cores that it shared with other tests and with compilers.

| Test | How it failed | With more room |
|---|---|---|
| The short histories | "Stalls excused most of this run", or `quota --timeout 2s` never completed | They passed on four cores, with stalls of 45% at most, and mostly under 11% |
| `test_many_devices_are_one_pool[*-64]`, under TSan | The agents did not attach in 60 s | It passed on four cores |
| The benchmark's `test_faults_on_hosts`, under TSan with stalls | A killed agent took 5.7 s to start, and its host was fenced for silence | It passed on four cores |
| `test_a_full_pool_is_shared_with_a_newcomer`, likewise | The shares were not even in 30 s | It took 9 s at most |
| `test_a_take_is_an_ordinary_claim_that_needs_no_device`, likewise | No try succeeded in 30 s. Probably each outlasted the second in which an idle reserve shrinks | It took under 5 s |

**Give each run a session of its own,** as `scripts/run_tests.py` does. With the kernel's `sched_autogroup`, each daemon has a session and so a share of the cores. Runs that are started from one shell divide a single share among their pytests, proxies and workers.
That probably explains why `quota` never completed: the managers reach the devices through the proxy. The first guess, that a quota was stuck, was not borne out, but no such history was kept to rule it out.
