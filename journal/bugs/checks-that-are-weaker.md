# Checks that are weaker than they were

Found by the models that tested the fixes, each of which also read the changes to checks.

| Check | What it lets through | What to put back |
|---|---|---|
| `check_brim.py` | [A count 100 ms old, on a slow link](full-on-an-old-count.md) | 5 ms, once the product keeps that |
| `test_every_extent_can_be_claimed_after_single_blocks_filled_the_pool` | Its fill waits for the last 0.3% of the blocks, which a claim beside a rival may be refused. The old form failed on busy cores, though it passed 48 later runs | No wait, once the product leaves no blocks to rivals |

Three are put back. The simulation judges the refusals of an insert's inner rounds, the tests of placement count them, and neither takes a wait for pressure.
`test_an_added_device_gives_a_host_at_its_quota_no_more` gives the parts 4 s to return, where it gave 30.

The harness's teardown had come to signal every agent until it ended, which hid an agent that waited for no reason. It now signals once, as before, unless a device is stopped or paused, or the test has changed the cluster's files or a daemon's arguments.
The history's teardown still repeats the signal, since a proxy stands before its devices.

The simulation also excuses a fence for silence of a host that has rebooted, for as long as it was banned. Such a host cannot attach, and its old incarnation was once fenced for silence before the ban's own fence came.
At first any ban was an excuse, even after an unban and for a host that could beat. The model that read the change narrowed it.

The simulation weighs an add against the quota whole again, at its first word. It had not, because two managers' records may list one word. It now goes by the first record that awaits that word, as the device does, and
lets go of the rest when the add loses a block to a claim. The product needed no change: 20,000 seeds passed.

## Changes since 0.4.0

A model that wrote none of them read every change to a check up to 5ccc1f08, and compared the names of all tests.

| Change | Verdict |
|---|---|
| Moving the tests (10405691) | No test was lost |
| Capacity (837c6b7f, cd43248f) | **Weaker, and put back.** Four tests of the cache had a small pool in place of a budget, so none met a capacity. Six cases of evicting had gone though only their failed writes had lost their premise. They are in `test_evicting_at_capacity.py`, where no write may fail. The unit tests went with their code |
| 0.4.0 as the previous release (73ab9c49) | **Weaker.** Two expected failures were deleted. Against 0.4.0 they pass, and are back in `test_extents_upgrade.py`. The upgrade test restarts all managers first, so it no longer tries old managers with new devices or beside new managers. That is right only if the changelog demands that order |
| Trapping sweeps (fd615aa3) | As strict. The test of a ban never waited for its trap, and now does |
| Hanging a disk with a FIFO (f01064fa, 20e16aaa) | It still hangs. Two of the four tests did not check that. All four now fail with the FIFO left out |
| Slowed clocks (5efe6b86) | They did not slow `epoll_wait`, which the poller has used since 5d3bde0d, so loops woke early. They do now |
| Refusing 0.3.0 (f483e378, da85c8f1, 162025b3) | Each deleted test needed a program of 0.3.0, or its behaviour. The others are as strict or stricter |
| Raw stores (f64bd119, 8c8e7861) | Stricter |
| The simulation's evictions and adds (5aa430d1, 96e89170) | Both excuses are gone |
| The simulation's sweeps (90720977) | The witness takes a step's words from the device's log. It still judges each, and its table is compared with the device's |
| Expected failures of clones, heaps, takes and siblings' stores | Each is a plain test that is stricter |
| The rest (78fad1e8, a4ccdeb1, 9c30a084, 341042cc) | As strict |
