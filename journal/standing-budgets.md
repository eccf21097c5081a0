# Budgets that stand: a first design (not switched on)

[A smaller one](figures-that-stand.md) is in the product.

**The problem.** Figures lapse after 0.5 s, so an overload switches shares off, and every worker and manager rewrites them four to ten times a second though nothing changes.
Wants are forecasts, which margins and borrowing then undo. The aim was budgets that stand until they are replaced and rise with growth that was used, in 1,500 lines fewer.

**The outcome.** The design works in most tests, but not in all, and it is no smaller. [The patch](standing-budgets/standing-budgets.patch) applies to `03292e55`, with its tests and its manual.

## The design

| Part | Rule |
|---|---|
| Records | One stands while its worker owes nothing, waits for nothing and is not growing. It is stored when it changes, or every 750 ms while the worker is at work. The mark is in bytes that 0.5.1 ignores, and names the slot's epoch |
| Figures | Managers store them when they change, once a second for a host at work, and in every round for a worker of 0.5.1. A calm round reads only the devices that have news |
| Budgets | One stands until a reply shows that no manager has been at work for 1.25 s. One that is over 0.5 s old makes a cache evict, but refuses no claim |
| Steps | Twice the last 100 ms of growth, and up to twice that plus 0.5% of the pool while room is lacking. Every victim presses its worker |
| Large claims | A record names the smallest that lacks room, so no turns are needed: if that is hopeless, all are |

## Where it stands

| Check | Result |
|---|---|
| The worker's and the manager's unit tests; `tests/room`; the quick histories; the upgrade under load | Passed, before the last tuning. Four unit tests of borrowing's flags and of unclaimed room were dropped, and seven rewritten, with no review |
| 360 tests of caches, drains and extents | Two failed. One fails without the patch. In the other a single small claim earned a step, which is mended |
| `tests/placement` | Two fail narrowly: 96.8% held for 97%, and a newcomer with few packets gets 88.6% for 90%. Small changes move the first by 0.4 points and the second by 5 |
| The simulation | Promise 12 failed in 1 of about 2,300 full-pool seeds, and a refusal had no ground in 1 of about 5,000 others. Neither is traced. On many devices, 3 of 250 full-pool seeds failed |
| Size | With the placed claims' files, 3,200 lines against 3,062. The rules are 3,660 bytes against 14,526, but partly because they leave details out |
| Packets of an idle pool; the collapse | Not measured. A unit test shows that an idle full pool stores nothing for 20 s |

## What we learned

- **Borrowing did not go.** A step must cover the two or three looks that a budget takes to come, so that much lies free. By that arithmetic, without borrowing, programs that release when refused are refused with over 1% of the pool free. It was not tried. One rule was left: a worker that makes room unasked may take all but the last blocks.
- **Growth alone is too slow.** With a step of twice the gain, a newcomer gained the same in each look, and missed promise 12. It needs a term for what it asked for in vain, which is a forecast again.
- **The lines are in the promises.** Even shares, steady demand, crumbs, firm blocks and quotas beside drains are each required by a test of a promise, and none depends on lapses or forecasts. Standing records add rules of their own: for pauses, reused slots and old managers. To shrink, a claim must be able to span devices, which removes crumbs, placed claims and the moving of quotas' parts.
- **News must not be obeyed at once.** When all listeners heard of a lower share in the same instant they paid in one lump, and refusals with room were 5 times the limit. Each now loads at its own phase.
- **A standing record that is a few blocks stale looks like a debt unpaid.** Its worker was taken for firm and asked for a sixteenth, which left 2.5% of the pool idle.

## Reserves by pace

On 64 machines the two busiest hosts missed their reserves, since the cap of 2% is cut evenly. [A second patch](standing-budgets/reserves-by-pace.patch), for `7acaca33`, gives more to hosts whose wants are high.
It also has the change for hopeless claims, which has since been made.

| Part of the cap that goes by pace | Held as the pool runs out, where 97% is asked |
|---|---|
| None | Over 97% |
| A quarter; a third; half | 96.8%; 96.6%; 96.5% |
| Half of what lies above twice the mean | 96.7% |

These are single runs on the simulated clock. Its gain was not measured. Reserves and the spare blocks of growth hold 2.5% there, so one of those must give.

## Next

Trace the two seeds, run 20,000, and find a real margin in the two placement tests. Then measure the idle pool's packets and the collapse, which are what this design is for.
