# A rotation asks the devices

`tenure keys rotate` used to infer its progress: from its own files, from a connection that failed, and from any handshake that a device had ever
seen under the next root. Each inference had a case in which it was wrong, and the result was a fenced host or an old key that still worked.

Now each device reports a fingerprint of every root that it admits, and under which root each agent and manager last opened a `watch` connection, which only
beats and polls use. The command reads that and nothing else:

1. If a device does not answer, nothing is known, and no restart is asked for.
2. If a device admits a root that the folder lacks, or the pool has a live host or a key generation that the folder lacks, it refuses.
3. It names devices that lack the new root, then daemons at work that are not known to use it, and only then devices that still admit the old one.

A device that has just started has not yet heard from everybody, so the command waits up to 4 s for them to reconnect. Devices of 0.3.0 do not report their roots,
so a rotation has to wait until every device is upgraded.

A host that was away for step 2 can come back with its old key between the command's last answer and the operator's restart of a device. So the device decides: its memory keeps the old root,
and which agents use it, and the next server admits that root while one of them is live. The report shows that, and the command names the host and then the device again.
Having devices refuse old keys as soon as step 2 ends would also have closed the window, but would keep out hosts that can work, for as long as the operator takes.
and named by the next run. Having devices refuse old keys as soon as step 2 ends would close the window, but would keep out hosts that can work today, for as long as the operator takes.
