# Chance failures of the binding's and the benchmark's tests

Found by reading each test, and by holding up its threads at random.

| Test | Cause | Fix | Seen? |
|---|---|---|---|
| `gathered_writes_leave_the_event_loop_free` | A ratio of wall times | It pauses the device and counts the pages that the loop's thread reads. `ALongTurnMakesWayForACallThatWaitsToStart` tests the lock, and `worker_speed.py` prints the ratio | In CI |
| `timing_out_costs_a_batch_little…` | A ratio of processor times, which slow page faults stretch | It looks for each cause of the old cost | Read |
| `faults_on_hosts` | The benchmark converted a fence's time by the wall clock. A device also reads its clock before it fences, and may lose its core in between | The offset comes from the device's quickest answer. Writes are judged from when a reading showed the fence, and earlier ones by the audit | With the benchmark's own wall clock 30 ms ahead: 1 run of 3 before, 0 of 3 after |
| `a_path_that_loses_only_large_replies_is_named` | Its proxy dropped a reply and passed on the next. The agent read a short reply as its device's header, in which stray bytes can say that the device was removed | Nothing follows a lost reply, as in TCP | With stalls of up to 4 s: 3 of 47 before, 0 of 32 after. The false removal was only read |
| Any call that must time out behind a cut | A lane looked at the switch and then read the link, so a stall between the two let one request through | It looks again after reading | Read. 5,000 cuts did not show it |
| Three of `test_evict_rule.py`, and `on_two_devices` | Half a second's silence of one device of two rightly refuses a claim | They wait, or excuse a refusal that took that long | The three, with a paused device |
| `each_item_has_its_own_outcome`; the C program's take | Calls that must succeed had 1 s, and no time | 5 s, and the default | Read |
| The greenlets' batch of gets | It could end before SIGSTOP took effect, and its alarm then ring during the exit | It awaits the pause | Read |
| The benchmark's figures of one phase | A stall could cover a phase of 1 s, or shorten a fault | Phases of 4 s, and later starts on separate machines | Read |
| `caches_that_replace…` | The pool could refill between a fence and the next sample. Two medians could share a bucket | A fence in an idle phase, and a unit test of a write's time | Read |
| `caches_that_replace…` | One sample of the holdings dips while grants lag behind their victims | The highest of that phase's four | 0.93, for a bound of 0.9 |
| `a_calm_run_reports_every_figure` | A pool that lagged got the next phase's releases before it was full, and refused nothing | The phase that asks too much comes last | Under TSan on two cores, 2 runs of 4 |
| `whole_values_are_read…`, under TSan | An access has 500 ms, and the median write took 300 to 470 | That build runs it and judges its promises, but does not demand that any access was in time | On four busy cores |
| `a_trace_is_replayed_within_its_fill` | Holdings were read while a victim's release was under way | The trace ends with a late hit | Read |

Wrong guesses: that being fenced keeps an agent from naming the lossy path, and that a timed-out item still opens a pipe, which a test could count.

The benchmark's faults still run by the clock. `quick/hosts.toml` needs a fence within 5 s of silence, which took up to 3.4 s on very busy cores.
`quick/eight.toml` had a healthy host fenced under TSan when all its processes together got 0.6 of a core.
