# `nohup tenure up &` freed the pool at logout

- **Found by** a model that tested the operator's commands.
- **How it showed.** When the terminal closed, `up` stopped every daemon and deleted the memory. A plain `kill` did the same.
- **Cause.** `up` blocked SIGHUP and waited for it, and Linux queues a blocked signal even if it is ignored. Every way of stopping freed the memory.
- **Fix.** `up` leaves SIGHUP alone, so it is ignored or ends `up` only. SIGTERM stops the daemons and keeps the memory. Only SIGINT, which `down` now sends, frees it.
- **Cost.** A script that stops `up` with SIGTERM must run `tenure down` to get the memory back.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_hang_up_costs_no_claim` and `test_sigterm_stops_the_daemons_and_keeps_the_memory`.
