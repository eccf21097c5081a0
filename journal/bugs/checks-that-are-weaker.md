# Checks that are weaker than they were

Found by the models that tested the fixes, each of which also read the changes to checks.

| Check | What it lets through | What to put back |
|---|---|---|
| `check_brim.py` | [A count 100 ms old, on a slow link](full-on-an-old-count.md) | 5 ms, once the product keeps that |

Three are put back. The simulation judges the refusals of an insert's inner rounds, the tests of placement count them, and neither takes a wait for pressure.
`test_an_added_device_gives_a_host_at_its_quota_no_more` gives the parts 4 s to return, where it gave 30.

The harness's teardown had come to signal every agent until it ended, which hid an agent that waited for no reason. It now signals once, as before, unless a device is stopped or paused, or the test has changed the cluster's files or a daemon's arguments.
The history's teardown still repeats the signal, since a proxy stands before its devices.

The simulation also excuses a fence for silence of a host that has rebooted, for as long as it was banned. Such a host cannot attach, and its old incarnation was once fenced for silence before the ban's own fence came.
At first any ban was an excuse, even after an unban and for a host that could beat. The model that read the change narrowed it.

The simulation weighs an add against the quota whole again, at its first word. It had not, because two managers' records may list one word. It now goes by the first record that awaits that word, as the device does, and
lets go of the rest when the add loses a block to a claim. The product needed no change: 20,000 seeds passed.
