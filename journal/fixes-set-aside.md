# Fixes that are set aside

The commits from `5aed429` to `f95f8f2` mend most of the README's known issues, each with its tests and its page in `bugs/`. None has been through the whole of CI, AddressSanitizer or an independent test,
so `963595f` takes them out of the tree. `git revert 963595f` brings them back.

Before they are released:

- `test_sets_take_turns` under a quota (`a096636`) fails in 5 of 14 runs under ThreadSanitizer: the keeper gives back a block under a running set.
- Seed 5002 of the simulation once fenced a banned host for silence. `6d0128e` excuses that, and nobody has replayed the seed or reviewed the excuse.
- `polls_of_800_hosts_wait_for_buffers` failed twice on four overloaded cores, and needs a quiet run.
- The changes to claims, takes and transfers have not been timed.
- `journal/finds/manual.patch` has edits of the manual that are not applied.

## Faults that have no fix in those commits

A model that recorded histories found them. Their scripts are in `journal/finds/` at `f95f8f2`, and `CONTROL=1` leaves the trigger out. The causes come from reading.

| Script | What happens | Cause |
|---|---|---|
| `cache_sticks_at_the_memory_budget` | At the budget 99.8% of writes fail for good, and `evict` is almost never called | `fair_shares.cc` scales the taken blocks by budget over use, and they include the claim whose write failed. So the share never falls below what is held |
| `reserve_spoils_an_evicting_run` | A contiguous insert evicts everything, and is refused | `RunMap` counts the reserve's blocks as free to go, but nothing empties the reserve for a run that is refused as `fragmented` |
| `listener_spoils_an_evicting_run` | The same, after a release request | `Outbox::hold` releases at once the victims that a request named, and `RunMap::ready` counts only those that are held |
| `hopeless_claim_makes_a_take_wipe_the_cache` | One take evicts all 200 claims | `Claimer::allowance` subtracts a hopeless search, and `Refill::tend` stores that as a debt |
| `retried_run_empties_a_siblings_cache` | A cache falls from 4,064 blocks to 532 beside a contiguous claim that is retried and never granted | A `fragmented` refusal lapses after 1 s and its hunger after 2 s. `Demand::asked` then counts every retry, up to the whole pool |
| `cache_at_quota_cannot_leave_a_draining_device` | Every insert is refused, far longer than in 0.3.0 | `Insert::prospects` leaves the draining device's blocks out of the share, so the insert seems hopeless |
| `unwritten_claim_empties_a_cache_at_its_budget` | The cache falls to nothing, which it does not in 0.3.0 | `fair_shares.cc` scales all taken blocks by the budget, another host's unwritten ones too |
| `woken_stand_in_cuts_the_next_grace_short` | A healthy worker is fenced in its agent's grace. No commit above is known to mend it | `stand_in.cc` stores its grace even over a longer one |

## The simulation

Two of 200,000 seeds failed on the product code of `ae1383f`. Neither has been traced, or tried on the commits above.

- Seed 70575 breaks promise 5: a block stays on offer, and no live worker holds it.
- Seed 106702 breaks promise 12: a cache's sibling has 581 blocks, and is due 674.
