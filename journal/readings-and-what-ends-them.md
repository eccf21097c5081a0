# Readings, and what ends them

Since inserts only renew, a busy worker may ask a device nothing else. Three bugs of 0.6.0 were readings that only such a question would have replaced. This lists what a fault or a command leaves in a worker or a manager.
A new entry needs an end that does not depend on the program's calls. The simulation's scene `recover` checks the outcome.

Its first form, and three unit tests, passed without the fixes. A rival's leaving makes another device ample, which lifts the ceiling, and a worker that is owed much or has inserts of several sizes looks around anyway.
The scene now also judges the pool before the rival leaves, and fails 3 of 400 seeds without the fixes.

## In a worker

| State | Set by | Ended by |
|---|---|---|
| `Survey`: draining, overfilled | A reading | Another at each look, once it is 0.5 s old; the device's removal. **Before, nothing** |
| `Survey`: the quota | A reading | Each user names the oldest that it takes |
| `Growth`: the pause | A failed order, or a look | 1 s at most. **Before, four times the stall** |
| `Growth`: orders under way | An order | Its answer, or the device's lateness. **Before, up to 10 s** |
| `Growth`: the last order's time | An order | The next. It counts as 1 s at most |
| `Growth`: the ceiling, failed devices | A refusal, a share, a lost race | Ample room, 250 ms with no insert, the next look around |
| `Lateness` | An overdue reply | Probes, every 250 ms. **Before, never at over 25 ms** |
| `LateToll` | Late victims | The end of that lateness or tenancy; having an eighth of its blocks elsewhere |
| `DeviceChoice`: refusals, congestion | A refusal, a slow look | 1 s; a probe after 1 s |
| `Search`: free blocks, the look's time | A look | The figures, a probe once it is 1 s old and needed, the looks around with no manager |
| The device's capacity | The agent's grant, a look | The same. While the two differ, it is loaded again |
| `FairShare`: figures | A look | The next; 0.5 s as a ground for refusals; 1 s with no manager; 30 s |
| `Demand` | Refusals | 0.25 to 2 s each |
| `Debt`: a default | An unpaid debt | A change of what it holds, or 2 to 8 s |
| `Vouching`: unwelcome | A drain, a quota | The next reading, before any take is served there |

## In a manager

| State | Set by | Ended by |
|---|---|---|
| A device's counts, and whether it answers | Each poll | The next. A silent one's count for 30 s |
| A device's lag | Two slow polls | The next poll |
| A device that is behind | A load that was given up | The answer to one more |
| Wants of a quota's parts | A record | 5 s |
| Wishes, waiters, shunned blocks | A wish, a record | 2 s; the end of that claim |
| The pause in choosing places | Places that did not clear | 8 to 256 s, as the reference says |
| Calm | 2 s of quiet | Any busy record, quota, drain or silence |

## Records of several words

[The device now stores and loads them whole](bugs/half-stored-figures.md). Settings, clearings, wishes, offers' states and managers' answers are single words. An offer's body is read under its lock. A head's record is written by the device,
and only its counts are read together.
