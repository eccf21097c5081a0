# A hang-up killed the keeper, with every value

- **Found by** a model that tested the clients, as a lead. The model that mended the cache confirmed it.
- **How it showed.** SIGHUP ended a keeper at once, whether a user had started it or it ran in a terminal.
- **Cause.** The keeper handled only SIGTERM and SIGINT.
- **Fix.** A keeper on demand ignores it. Any other stops as for SIGTERM, unless it was started with SIGHUP ignored.
- **Cost.** None.
- **Test.** `tests/cache/test_cache.py`, `test_a_hang_up_stops_only_a_service_and_costs_no_value`.
