# News and queue times in replies

**The problem.** Upkeep was most of a full pool's traffic. A worker sent 15 to 30 requests for each insert, 16 times the devices cost 4 to 6 times the packets, and a worker could not tell a crowded device from one that had paused.

All figures are from ten cores of a busy guest, over loopback or veth pairs, unless they say otherwise. "Before" is the commit that had the new header and used none of it.

## The header

It stays at 16 bytes. The top byte of the size has the queue time, on a scale of eighths of a doubling, and seven bits beside `counted` have the news.

| Option | Verdict |
|---|---|
| A version of the head's records in seven bits | An idle worker misses a change once in 128 times, so it would still have to poll |
| A header of 24 bytes | Every parser would need the link's features |
| **A flag for each topic: "changed since this link was last told"** | Chosen. A link is reliable and in order, so the flags are exact, and a new link begins with all of them. The device keeps a word of versions for each head, and a copy for each link |
| Idle workers hear through their agent | It takes up to 250 ms, and a stopped agent hears nothing |
| **An event on the idle link** | Chosen, once for each topic until some worker of the head asks again |

A link that tells no news, or has been silent for 10 s, has every topic announced once a second. So no reader has a poll of its own for old devices.

**Events for everything lost.** While managers rewrote the figures in every round, each rewrite woke every worker, and each stored record woke the managers. The idle pool below went from 7,400 to 9,800 packets a second on 4 devices.
An event pays only where it replaces a poll, and managers poll for silence anyway.

**Leases do not ride on replies.** If any reply gave one, every host's sweep would wait 1.1 s, with or without a reserve. A busy worker's load for its lease already leaves in a renewal's packet, and an idle one needs a packet of its own either way.
So the lease's rule and its model are as they were.

## An idle, full pool

64 hosts of 2 workers each insert once a second (`tests/links/many_devices.py`, measured for 8 s). These are packets a second, of one or two runs. Shares were still polled in all of them.

| Change | Who | 4 devices | 64 devices |
|---|---|---|---|
| Release requests are read on news | Workers | 3,360 to 3,870 → 2,980 to 3,020 | 5,760 to 5,780 → 3,930 to 4,420 |
| The cleaner of offers uses the polls for silence, and passes over empty inboxes. The date on the board leaves with a poll | Managers | 1,270 → 1,040 | 15,200 to 15,500 → 12,600 to 13,100 |
| Four probes for large packets at a time | Agents | 3,500, as before | 15,100 → 12,800 to 13,100, and 51 → 17 Mbit/s |
| All | Devices | 7,970 to 8,570 → 7,400 | 36,100 to 36,500 → 30,100 |

The probes were a surprise: they are in no log, and were two thirds of the agents' bytes.

**The target of twice the packets is missed:** it is 4.1 times. Besides the shares, two things grow with the devices, and both are what fences rest on.

| What is left on 64 devices | By arithmetic | Why it stays |
|---|---|---|
| Resting beats, every 2 s | 6,700 packets a second, or 1,700 with a rest of 8 s | A device would judge whether most hosts are silent by about 23 of the 64. With 60% cut off, about one device in ten would fence them after 3 s, not 30 |
| Each manager's ten polls a second | 3,800, or 1,300 if a calm device were polled every 300 ms | A stall would count as three polls, and a resting agent that gets a block would be rung later |

With both, and shares that are not polled, the ratio would be about 1.9. A longer rest needs an exact vote first: a manager could ring all who rest once it suspects several hosts, and count those who do not answer. `model/rest.pml` should come before that.

## Homes

Homes were evenly spaced, so every fourth device of 16 was all the homes of a quarter of the hosts. Now each lap of heads has the ring in an order of its own, which keeps the load exactly as even as it was.
The first home is still `head mod devices`, where the host's records lie. Programs of 0.5.1 have other homes in mind. That costs only a waking of the agent, since it beats wherever its host holds a block.

Rendezvous hashing was not used: it gives each of 16 devices 16 ± 3.5 of 64 hosts, and a full pool cannot even that out.

## Lateness

I expected the queue time to replace the guesses at congestion. It cannot: it shows nothing of a slow path, and little of a device that has no core, since a sleeping lane learns of a request only when it wakes.
So the comparison between devices stays. What the queue time does is to tell a pause from a crowd. **An overdue wait that it does not explain is a stall at once,** where any wait used to need three times as long.

64 hosts of 4 workers make 12,000 inserts a second on 16 devices. Slow devices run for 10 ms in each 100. A calm run's take p99 is 0.2 to 1.4 ms, by the load on the machine. Times are in ms, one for each run.

| Slow | Code | Take p99 | Take p99.9 | p99 until written |
|---|---|---|---|---|
| One | Hashed homes | 0.33, 0.35, 1.0 | 28, 28, 29 | 77, 75, 69 |
| One | And the new stall, with other changes of that day | 0.42, 0.44, 1.2 | 2.9, 2.8, 17 | 1.2, 2.2, 11 |
| Every fourth | Before | 54, 59, 53 | 83, 175, 86 | 89 |
| Every fourth | Hashed homes | 45, 44, 44 | 81, 81, 81 | 88 |
| Every fourth | And the new stall | 44, 41 | 84, 75 | 89, 84 |
| Four at random, not the same | Before; now | 40; 6.4 | 77; 62 | 88; 83 |

**The target for a slow quarter is missed.** One worker in twenty then has both of its own devices slow, and a full pool has no room for it elsewhere. In the run that was looked at, four of the 23 busiest hosts had a p99 over 10 ms, and one of them made 9% of the calls.
A reserve that lasts for 90 ms would hide it from takes. A third device of its own would make it one worker in 140, at a cost in packets. Neither was tried.

| What lost | Why |
|---|---|
| A long queue time is a stall | A pause hardly shows in it, so nothing changed: 40 and 44 ms. And a device that was merely busy lost its load, so `evicting-hall.toml` had a p99 of 61 round trips, where 50 are allowed |
| A device's own lasting queue excuses it ([the patch](news-in-replies/own-queue-excuses.patch)) | Takes then waited for one device that was 400 times slower than the rest: a p99 of 0.6 to 1.1 s, where 5 ms are allowed |
| Judging probes by the last second's longest wait | A device stayed late for 3 s after it was well, not 2 |
| Judging them by their own wait, undoubled | Probes fell into step with the pauses, and always met the last 50 ms |

## All hosts return at once

**Why nothing was claimed for 3 to 5 s.** When the devices have lost power too, they wait for the managers, and every agent looked at each of them ten times a second. With 80 hosts and 16 devices on one core, those looks kept the core full while the devices started.
The last was reached by a manager 2.9 s after the power returned. Agents now look once in 5 ms for each host, up to 1 s, while a device waits. Seconds from the return, in three alternating runs:

| | First attachment | Half | Last |
|---|---|---|---|
| Before | 2.08, 2.12, 1.94 | 2.66, 2.85, 2.30 | 4.0, 4.5, 3.2 |
| Now | 1.72, 1.65, 1.67 | 2.26, 2.22, 2.25 | 3.8, 3.9, 3.4 |

The rest is the start of 16 devices and some 10,000 handshakes on that one core. The pool was over 90% full again 7 to 9 s after the return, either way.

**1,024 hosts** of one worker were killed and returned to 16 devices, on a quiet guest of 32 cores, of which the devices had 8. The benchmark starts them one after another on the other cores, and that is most of the time. Seconds, in three alternating runs:

| | Until the last agent has started | Longest from an agent's start to its first attachment | And to all 16 | Until 93% is held again | Healthy hosts fenced |
|---|---|---|---|---|---|
| 0.5.1 | 9.3, 6.5, 6.9 | 0.64, 0.33, 0.42 | 2.7, 1.0, 1.1 | 9, 7, 7 | 0 |
| Now | 6.5, 8.5, 5.5 | 0.32, 0.51, 0.27 | 1.0, 1.6, 0.6 | 7, 9, 6 | 0 |

The two do not differ. A start of all 1,024 within one second needs more machines, and was not run.
