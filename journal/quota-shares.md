# A quota over several devices

**Problem.** Each device enforced a fixed part of the quota, and the parts added up to it. That bounds the total only if no device starts
above its part. A host with 90 blocks on one of two devices, given a quota of 100, could claim 50 more on the other. A worker stays on one
device while it has room, so this was the usual case. The simulation missed it: its check counted only the devices where the host had grown.

| Option | Why not |
|---|---|
| Devices ask each other, or a claim reads every device | Each claim pays, and one dead device stops all |
| The host's agent keeps the total | The device would trust the host |
| Close all devices until no part is exceeded | One block of excess, held for a week, refuses everything that fits |
| Shares that only rise under one quota, merged by the larger word | Room cannot move. It strands on a device that is full, or in pieces too small for a claim that fits. Two managers that give it to different devices merge to twice the room |
| Close everywhere, count, open | Safe, but each change, even a higher quota, refuses claims that fit for a moment |
| **Lower everywhere, count, open** | Chosen. The same three steps, and a share that stays is never closed |

**Why it needs no leader.** The share word carries a serial, and opening is a CAS from the value that the same round wrote. A round opens
only after it has changed the word on every device, so whatever a paused rival still has to send will miss. A round that dies leaves shares
too low, and the next manager to look finds that they differ from what the holdings call for. The stored layout kept its size, and a claim
reads the one word that it read before.

**The cost.** Room comes back only through a manager or the command, and only while every device answers. With a device away, a higher quota
waits; it used to take effect on the others at once.

## Wrong guesses

- **A share equal to the holding is closed.** It is not: the host releases a block and claims it again, while still above its quota. Above the
  quota, shares must be 0. The exception is a device that sees all that the host holds, which keeps one device free of managers.
- **The count after the CAS is final.** A claim on another lane may have read the old share and not yet been counted. The device now answers
  a CAS on the policy only after the requests in flight, as it does a fence.
- **Each device needs a mark that the quota is in force.** The command knows, since it runs a round itself. Managers need only compare.
- **A round must read the quota again before it opens.** It read the quota along with the shares that it expects, so if a newer round came
  first it has already lost. If the newer one comes later, that one has the last word.
- **Of two rounds, one wins.** In seed 40754 two managers looked at the same instant every 100 ms. Each won the CAS on another device, so both lost, eight times in a row,
  and a claim that fitted was refused. After a lost round a manager now begins its next one later, by 5 ms times its index.
- **Split the room evenly.** With 20 blocks left and two devices open, a claim of 20 fits the quota and either part, and would be refused by both.

## Moving the parts

Fixed parts refused a 600 MiB claim under an unused 1 GiB quota on two devices. Now a worker that fits the quota but no part says so, and waits. A manager runs
the same round with the whole of what is left on one device, so the argument for safety did not change.

| Option | Why not |
|---|---|
| Parts that overlap | Two devices could both grant the last of the quota |
| The worker runs the round | The device would have to trust a host with its own limit |
| Parts stay where they were moved | A worker with the 0.1.0 library cannot ask for them back. They return after 5 s |
| Move only the size of the claim | A host that lives on one device would wait for a manager on every claim |

A worker that evicts at its quota is refused all the time, often with a few blocks left on each device. Waiting for a move each time would cost it a
manager's round for each insert. So it waits only for its first refusal in a second, or for a claim of at least a sixteenth of the quota.

## How long a claim waits for the parts

A move takes the worker's record, a manager's look and a round on every device, so a few tenths of a second. The worker first reads the quota and the counts from all devices, and waits only if the
claim fits and a manager has been seen within 2 s. It then reads them again every 20 ms. The wait was 1 s at first. But a claim that got no move was then refused after just over a second, so it is 0.8 s.
No other length was measured.

The simulation and the history check found two faults near this wait:

- **It pressed its worker,** as a refusal does. The claim was then granted, and for 2 s another host was held to a share for nobody's sake: 3 seeds in 200,000. Such a claim has its room, so it presses nobody.
- **A quota that could not be confirmed was believed.** If the device went away just after a quota was lifted, claims were refused on the old figures. Now the worker drops those, and the devices decide.
