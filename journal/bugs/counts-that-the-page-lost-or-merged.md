# The live page and the metrics lost some counts, and merged others

Found by a model that tried 0.5.0's page in a browser. The tests are in `tests/monitor/test_page_rates.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Workers that lived for a second gave 27 to 38% hits for a true 72%. A namespace that only they used had its evictions under `(other)` | The agent had only what it had asked for | A worker sends its counts, with its namespaces' names, as it closes |
| A private and a shared namespace of one name had one row | Counts went by the name alone | A shared one's name has a suffix, which the metrics show as the label `scope` |
| Rejected accesses fell when a manager restarted after a device's removal | Only the manager's timeline had them | It saves that device's last count. A manager that lacks it shows "≥" |
| The column of workers was ten characters wide | It got what six others left | Workers have a line of their own |

- **Cost.** One more message when a worker closes.
- **Guessed wrong.** The first version reported through a call that restarts the cache's thread, and aborted in `close`.

## A killed worker

It lost what it had counted since it was last asked. It now copies each of the host's counts into shared memory, which the agent reads once the worker is gone. Both are running totals, so nothing counts twice.

- **Cost.** One atomic addition for each event of a call, which was not timed, and a descriptor in the worker and in the agent.
- **Not chosen.** Sending the counts every second, which would still lose the last ones.
- **Guessed wrong.** That this would put a table of names on the path of every get. Each namespace keeps pointers to its counts.
- **Tests.** The four with `killed` in their names.

## A worker killed after its agent's restart

Found by a model that tested the fix above: 0 of 100 misses were counted if no scrape came between the restart and the kill.

- **Cause.** A new agent counts an inherited worker from its first answer, and here that was its last.
- **Fix.** It counts from what the shared memory holds when the worker joins again.
- **Cost.** A count that found no place in that memory is taken from the worker's start, once. What a worker does while it has no agent is still in no total.
- **Tests.** `test_a_restarted_agent_counts_a_worker_that_is_killed_before_any_scrape` in `tests/agent/test_agent.py`, and `Activity.CountsAnInheritedWorkerFromWhenItFirstJoins`.
