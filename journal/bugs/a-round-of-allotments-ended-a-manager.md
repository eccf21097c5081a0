# A round of allotments ended its manager

- **Found by** one seed of the simulation, with [standing budgets](../standing-budgets.md) applied.
- **How it showed.** The manager ended on an empty optional in `keep_policy`, just after a device had restarted.
- **Cause, by reading.** A round plans twice, and took the second plan for granted. The count between them can show that a device no longer serves, and there is then no plan.
- **Fix.** The round drops that head, as it does when a CAS misses, and the next round tries again.
- **Tests.** None of its own: the seed shifted with the next change, and no crash has been seen since.
