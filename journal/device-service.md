# A service on each device, for operators

Three faults had one cause: an operator's machine could learn only what lay in a device's memory.

- With the defaults of `tenure init`, the leak check reached no other machine, and the leak metric read 0. It asked agents over HTTP, which
  needs no key and so listens on loopback. Being an HTTP client also let a 100 KB status line crash a manager.
- `events`, `who`, `log` and `audit` worked only on each device's own machine.
- With both managers stalled for 50 s, or a manager's disk full, nothing said so.

Every party already has an authenticated connection to every device, and to nothing else. So the device's server now has a small service
beside its memory, as real devices have a management port. No promise depends on it.

## Reaching a host's workers

| Option | Verdict |
|---|---|
| Open the agents' HTTP port by default | Anyone could read who holds what, and each request stops a worker's claims while it lists them |
| Authenticate that port | A manager and an agent share no key, by design. A new key for each head would need a file that existing hosts lack, revocation, a second listener, and host names that resolve |
| Each agent checks its own host, and publishes the result in the control area | Each reads the whole table: 2 GiB a round for 64 hosts on 8 TiB, and 512 GiB at the limits. Blocks that nobody sweeps would still need a second, central check. Not built |
| The device relays the question and the answer | Chosen. The table is still read once, and the proof in [finding leaks](finding-leaks.md) is unchanged |

We had rejected the relay once, because the hardware has no such mailbox and one worker's list can be 440 kB. Both objections were about the
device's *memory*. The server keeps an answer in its own heap, only between the agent's sending and the asker's reading, and forgets it on a
restart. The asker then asks again.

Agents do not poll. The device rings the agent as it does for an offer, and repeats the ring every 200 ms until it has an answer.

With 64 hosts holding 3.3 million blocks in 192,000 claims, `tenure check` took 0.8, 1.4 and 1.5 s from a folder with only the managers' key
(loopback, 32 cores, load average 29).

## Reading the log

The service could send decoded records or the file's bytes. Records take 48 bytes each against about 6 on disk, and need a cursor and
decoding on the device. Bytes need no state, and the reader's checksums and its handling of a ring that moves under it work unchanged. We
chose bytes. An audit of 238,000 records took 0.05 to 0.06 s over loopback, and 0.05 s from the file.

A read may wait for the disk. On a lane for data it would hold up workers' loads, so the service has a lane of its own, and needs no lock.

## Who is stalled

A manager sends each device a notice every 500 ms from its main loop, with its own problem if it has one. An agent sends one only while it has a
problem. Words in the control area could have carried the times but not the text, and the text is what names the true cause.

For hosts, the device dates each beat in the head's record. The alternative was for `status` to read the counter twice, which would have
made every call wait longer than a beat. Now it reads again, after 500 ms, only if some host looks stalled. That second look is needed because a
device that has just been resumed has not yet heard anyone.

No manager can report that all managers are stalled, so that alert rests on a metric of the devices.

## Naming workers

A slot's label is overwritten when the slot is reused, which after a crash is just when an operator wants it. A file of names beside the log
would need its own trimming, syncing and remote reading. Instead the device logs the name, 8 bytes to a record, when a slot opens, and logs
each worker's name and blocks just before its host's fence. The format and the codec did not change.

## What was wrong at first

- **`banned` was read from the merged policy.** One device's copy was enough, while the host wrote on to another. `fenced` had the same
  fault. Each now needs every device's word, and is `banning` or `fencing` until then.
- **A loss of memory was dated by the last record before it.** After an outage of an hour, `events --since 10m` would have missed it. The
  break now carries the time at which the device came back.
- **A removed file cannot be linked back.** Linux refuses to link a file whose last name is gone. So a device whose memory was removed keeps
  serving and says that it is not ready. Copying the memory to a new file would have had to stop every access meanwhile, and was not built.
