# Changed checks after 0.6.0

A model that wrote none of them read the changes to existing checks from `3dd3b813` to `5081129a`, and the new tests. It built and ran nothing.
It found no check of owners, leaks or wrong bytes loosened, and no new test that asserts nothing. Every new expected failure accepts only `pytest.fail`.

## Looser or doubtful

| Check | Change | Verdict |
|---|---|---|
| `DebtsNeverExceedWhatRefusedWorkersWant…` and two exact tests | `b08e1af6` counts an evicting worker's want four times, and its message does not say so | Looser than when first written, but stricter than 0.6.0. [The reason is measured](debts-follow-refusals.md) |
| `Packing.MakesAClearBeginAgain` | The clear must now have taken a step before the move | Narrower. The reason holds: no value can move past a clear that has not begun |
| `test_shared_cache_upgrade.py` | It stays with 0.5.1 | Doubtful. From 0.6.0, shared values are read after the daemons' upgrade, but not during it |
| Tests that name `PREVIOUS`, as in `test_extents_upgrade.py` and `test_quota_moves.py` | They now run 0.6.0 | Doubtful. They no longer reach any code that only 0.5.1 needs, though 0.5.1 can still connect |
| `cache_simulation_evictions` | `88c9171e` took it out of CI when it found a fault | Looser, with no good reason. The fault was then fixed, and `5081129a` put it back unchanged |
| `Packing.NeverBringsBack…` | It counted planned copies as moves | Looser. `a7db1911` counts finished ones again |

## Replaced, and as strict or stricter

| Check | Verdict | Why the reason holds |
|---|---|---|
| Stalls of 400 and 800 ms; a keeper's "the index is damaged" fails any test; only managers may CAS a wish | Stricter | They only add demands |
| A replaced host's membership; a lowered age; empty and long names | Stricter | Each checks the outcome in place of a message or a prefix |
| Shares without the gap; a floor's surplus in halves | As strict | The amounts are exact, and a second test demands that just the floor is left |
| An inbox is full at 248 offers | As strict | A put-back cannot use the last eight records either, so its tests still meet a full inbox |
| Private values move; unit tests pay debts in steps; heirs at their quotas copy | As strict | The old tests asserted the mechanism. The successors count the values that stay |
| The plug-ins' pages from 0.5.0 to 0.6.0 must miss | Inverted | A hit could be wrong. The upgrade costs those pages |
| Managers may load the roll; `root.next.key`; a manifest's length; two reworded planted bugs | As strict | Each follows a deliberate change, and is still exact |

## What 0.6.0 had loosened

| Check | Now |
|---|---|
| Hot values that move, and deletes of values that move | Put back, with no excuse for a late keeper |
| Two drains' bystanders, the restarted heir's quota, and the old bid | Put back. The old bid is an ordinary test |
| The drains' ledger | Put back, also for two leavers |
| `test_it_waits_for_that_room…` deletes a value first | It stays, and says why: 17 blocks do not fit a device of 16 |
| LMCache and RoPE scaling | Rewritten so that it can pass, against a stand-in for the engine |
| The cache's simulation | It judges evictions on three or four devices, and limits and floors after faults |
| `device remove` is repeated until it succeeds, in `test_half_way.py` and `spares.py` | **Not put back** |
| `…OnlyOneOfTwoServersAtOneAddress…` demands that the second server grants | **Not mended** |
| Expected failures that accept any `AssertionError` | **Five of six remain:** the distant command, the cgroup, the paused sibling, and both in `test_open_room.py` |
| CI runs no long test | **Unchanged.** So it skips all of `test_namespace_faults.py`, `test_namespace_history.py` and `test_open_evictions.py`, with the tests of several fixes |

## After that review

- `SilentDevice.CostsAFewVictims…`, which is new since 0.6.0, is gone with the part of the fix that it tested, and its check of the recovery is now in `CostsNoMoreInALongOutage…`. It had demanded what `test_a_cache_goes_on_storing_while_a_device_is_away` forbids, and that one is unchanged. So the bound for a whole outage is narrower than was wanted, which the known issues say. Nobody but its author has read that change.
- Five expected failures accept only `pytest.fail`, where they took any `AssertionError`. Nobody but their author has read that change.
