# `health` is clean while a keeper is stalled

- **Found by** a model that tested the reports.
- **How it showed.** With the keeper paused, none of 20 sets worked, and nothing needed an operator.
- **Cause.** Nobody watched the keeper.
- **Fix.** The agent connects to it once a second, and waits for it to hang up. After five looks with no answer, or with users and no keeper, it reports a problem of its own. Pinging the keeper as a worker was considered, but the library's thread answers that, even while the loop that serves sets is stuck. A new request would have missed keepers of 0.4.0.
- **Cost.** One local connection a second. The agent's `/readyz` fails meanwhile. A program that has never met a keeper takes no slot, so the agent does not know of it.
- **Test.** `tests/cache/test_cache_health.py`.
