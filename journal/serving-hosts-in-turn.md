# Serving hosts in turn

**Problem.** A lane served the account that had lately had the least time. That protects a light host from a flood, but in a crowd it puts the whole backlog on the busiest host, whose workers
then take the device for a failed one. On 16 starved devices 3.4% of round trips took over 300 ms, against 0.01% when connections were served in order. Plain order failed six tests of fairness, though.

The lane was also slowest when most were waiting. For each request it compared all waiting connections, each round settled all of them, and the kernel polled every waiting socket at each look.
Choosing alone was 4 to 6% of a device's core.

**Method.** `line_test.cc` plays closed loops against the line on a made-up clock. `python/bench/sharing_speed.py flood` times a bystander's claim and release beside real floods, on ten cores of a busy Intel guest.

## The options

| Rule | Why not, or why |
|---|---|
| Connections in order | A host with 500 connections takes 500 turns |
| Hosts in order, each with a bounded turn | A bystander waits for a turn of every flooding host. Not built |
| Deficit round robin with a list for newcomers | It gives equal time, so a host whose packets cost five times as much again waits five times as long. Not built |
| [In order, but a far lighter account goes ahead for up to half of the time](device-capacity/line-by-weight.h). Weight is the last request's cost, less an eighth of the rest since | It passed every test, and doubled the bystander's p99 beside real floods |
| **Least time first, but the first in line is passed over at most 16 times, and then has 250 µs** | Floods are served as before, and a crowd nearly in order |

| A bystander's p50; p99 in µs, beside | One host of 30 workers | Twenty hosts, 512 blocks a claim | Twenty, 20,000 blocks |
|---|---|---|---|
| 0.5.1, three runs | 87–91; 173–178 | 78–82; 160–169 | 118–155; 414–533 |
| By weight, three runs between those | 68–75; 148–165 | 77–81; 279–520 | 102–196; 766–1,145 |
| At most 8 passes, one run | 70; 147 | 67; 199 | 131; 695 |
| **At most 16**, one run | 72; 143 | 63; 211 | 141; 612 |
| Any number, one run | 61; 132 | 65; 201 | 140; 554 |

So the bound costs the bystander little. Its p99 beside twenty hosts is still a quarter above 0.5.1's with no bound at all. The likely cause is its own [nap](device-capacity.md#why-echo-was-twice-as-fast), which was not timed apart.

In the model, a host with four connections of 50 µs among 79 of one connection and 20 µs waits at most 16.0 ms with no bound and 3.6 ms with it. The rest wait 1.6 to 1.8.

**Wrong guess.** That the last request says how heavy a host is. A flooding worker mixes small searches with large batches, and rests between them, so half of the time it looked as light as the bystander.

A turn that the bound forces is not charged. Otherwise the busy host's clock would drag the lane's along, and all the others would tie with the bystander.

## What a round costs now

Sockets are edge-triggered, so the kernel reports each arrival once. A connection is settled straight after its turn, while it is in the cache, and a reply that falls due is sent without another turn.
The choice is among accounts. On four AMD cores, with no thread kept to a core, this did not raise the rate that holds 1 ms. But past that rate the p99 of plain claims was 3 to 9 ms in the two undisturbed runs, where it had been 7 to 30.
