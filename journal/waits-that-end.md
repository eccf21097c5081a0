# Waits that must end

**Problem.** Aimed tests found five ways in which blocks stayed lost, or a healthy host lost its claims. Each came from state that lived in the wrong place.

## A sweep that waited for ever

An agent waited 500 ms after attaching before it swept its predecessor's blocks, and 3 s for another host's. With no manager and a reboot every 0.3 s, no
agent lived that long. The record's `fenced_at` was no help either, since each reboot overwrote it.

| Option | Verdict |
|---|---|
| The device records when the count of stale blocks left 0 | Works, but needs a new word and does nothing beside an older device |
| Sweep at once on every start | A rack that reboots would scan the table once for each host, behind a manager that is nearly done |
| **A head with two unswept incarnations is overdue, and an agent looks once as soon as it attaches** | Chosen. The sweep mark already says it |

The first look has no second one from which to tell who is alive, so its lot counts the heads that are marked live. If the agent's own head awaits a sweep,
it counts only others of that kind, so a thousand dead hosts do not spoil the odds of one that keeps rebooting.

With a 2-bit incarnation the bits come round within the second for which agents trust a manager that has just died. Then no agent can attach, and none
may sweep. With 15 bits that takes 32,768 reboots in that second.

## Silence that started over

The count of silent polls began again after each reconnect and each mass silence. It now runs twice: once as before, and once from the last beat, which
nothing resets and which fences at 30 s. A manager's own restart still starts both again. Keeping the count in the pool would mend that, at the price
of a write for each poll; managers that all restart every 3 s were not judged worth it.

## The grace of a stopped agent

An agent that got SIGTERM asked for 60 s. That was too long if the workers died next, and was never recorded if the device was away.

| Option | Why not |
|---|---|
| The agent stays until its workers are gone | An upgrade needs it to exit |
| It leaves a small process behind | A service manager kills the whole group, and a power cut kills both |
| The device watches the workers' connections | An idle worker has none, and a power cut closes none |
| Managers honour a grace that any one device shows | No help with one device, and a rule that spans devices |
| **The workers beat for the host** | Chosen. It ends when they do, and goes on until a device that was away has heard it |

**Wrong guess: that it is enough for workers to extend `grace_until`.** That is a time, so it runs out while a device is paused, and the manager's first
poll afterwards fences. They must change the beat, which is judged by observations.

The cost: if every worker of the host is paused for 5 s while its agent is stopped, the host is fenced. The 0.1.0 library cannot beat, so for it the agent
still asks for the whole 60 s, and stays until every device has answered.

## A new key, and an older state file

The library took any change of its credential for a fence. It now compares the tenancy alone, and changes the key in place. For a 0.1.0 library the agent
makes the mistake true, by fencing the slot first.

An older `state.json` did not list a newer worker, so the agent removed that worker's file and fenced its slot. Asking workers what they hold when they
reconnect would miss those that are paused or have the older library. So each worker's part of the state is also written into the file that the worker keeps
locked, and the two are merged by the higher incarnation and epoch. A run folder that is lost whole still counts as a boot.
