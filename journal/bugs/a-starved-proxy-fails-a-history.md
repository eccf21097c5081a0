# A starved proxy fails a history

**Seen** in five short histories, while five or more ran at once on four cores. Three broke `audit-passes`, with 10 to 80 s from a fence to free blocks. Two gave up after 120 s on a device or a quota.

**Cause.** All links of a history go through one proxy, which gets one process's share of the cores. In those runs it recorded stalls nearly all of the time, of up to 16 s each, and managers took up to a minute to connect, or never did.
Under a like load it was always runnable, and got about 5% of a core. In three of the five, all runs also shared one Linux session, and so all their proxies shared one share. `scripts/run_tests.py` gives each run its own.

**Not changed.** The audit's 10 s are on the device's clock, and do not stop for stalls as the check's own limits do. Among 75 histories that stalled for 2 to 88% of the time, the slowest took 5.2 s.
A higher priority for the proxy would help, but its stalls also stand for those of the daemons, which nothing measures.
