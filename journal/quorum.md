# Whatever starts catches up from a quorum of managers

**Problem.** Three ways to lose a complete ban had tests that were expected to fail: [a device that moves back](bugs/device-that-moves-back-forgets-a-ban.md),
[a removed device](bugs/removed-device-seeds-an-old-policy.md) and [changes that did not spread](bugs/unspread-changes-override-a-later-one.md). So had
[two servers for one device](bugs/two-servers-for-one-device.md). Leaps, survivors, ranks and doubt had each narrowed one of them.
The pages proved that no fix could exist, but every proof assumed that a device which starts needs no manager, or that one manager's disk completes a change.

**Decision.** Give both up. A running device still needs no manager. [The format](../docs/formats/policy.md#the-quorum) has the rules,
[the trial](quorum/trial.md) the options that lost, and `model/quorum.pml` a violation for each rule that is switched off.
[quorum/leaps.pml](quorum/leaps.pml) is the model of what this replaced, whose code is in 0.4.0. The trial's rules 5 and 6 are in [testimony](testimony.md).

## Where the code departs from the trial

| The trial | The code | Why |
|---|---|---|
| The old rules run for one more release | They are gone, and an upgrade restarts all managers together | Two sets of rules would both have had to be right, in every mix. Claims need no manager meanwhile. The questions lie in words that a device of 0.4.0 already lets managers write, so it carries them unchanged |
| Version 2 begins as a new founding | It goes on with the same counters | A reserved counter lies above all that there are, leaps included |
| A lone manager is worse off than before | It reads every device before it answers | No other disk can correct its own, but every device has each complete change. It is lost only if all of them went back too |
| Managers answer only the named server | The server compares its own name with the policy's | A server that is not in use must still carry questions, or a pool of one device could not be moved |
| Any new address needs a move | Memory that served under the pool's name takes its new one by itself | One memory has one server at a time, so no second holder can come of it |
| N changes by one | It may grow by any number, and shrink to no fewer than the old R | All of the new set must answer, and that many include one with every saved change |
| N is fixed in the model | A device [heeds the count in its own file](bugs/restored-first-manager-lifts-a-ban.md) | A restored machine brings back an old N too |

A server's name was first `std::hash` of its address, as the stored address had been. That differs between standard libraries, so an upgrade
could have turned every device into a stranger. It is BLAKE2b now.

A manager's `/readyz` waited until new devices admitted hosts, which needs every manager. An orchestrator that starts them in turn would have waited for ever.

**Opposed commands duelled.** A command whose word is outranked reserves another counter. The simulation found a ban and two unbans that overwrote each other
some thirty times, and fenced the host whenever it got in between. The loser now waits for a random time that doubles. Two commands used up to 34 counters or more, and now at most 10.

## Cost

| Fault | 0.4.0 | Now |
|---|---|---|
| One of three managers is down | Nothing | Nothing |
| One of two is down | Nothing | Bans act but exit with 1. Unbans and quotas wait |
| One is down, and another restarts | Nothing | Changes wait, and so does a device that starts |
| All are down, and a device restarts | It serves within 1 s | It waits, and keeps its claims |
| The only device is wiped while one manager is down | It waits | It serves |
| A dead device gets a new address | Edit `cluster.toml` | Also `tenure device move --force` |

## Left

- A server that was forced out while it ran serves its hosts until it restarts or is reached. Only a lease could stop it, and then claims would need a manager.
- A machine that is restored while it runs sees no start.
- A majority of disks that go back together, with every device's memory, can lose a change.
