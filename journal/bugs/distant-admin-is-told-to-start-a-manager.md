# A distant admin was told to start a manager

- **Found by** a model that ran the commands through a slow proxy.
- **How it showed.** At 300 ms a round trip, `host drain`, `host remove`, `quota` and `ban` failed while managers ran.
- **Cause.** A change takes over 20 round trips, and had 5 s. A step that was never reached was reported as one that had failed.
- **Fix.** The timeout ends only a change that a device or a manager has hindered. Any other goes on, for up to a minute more.
- **Not chosen.** A longer default, which would delay every true report of an outage.
- **Tests.** `tests/commands/test_distant_admin.py`.
