# A restored first manager lifted a ban

- **How it showed.** A pool grew from one manager to three, banned a host, and lost power. Manager 0 came back first, from a backup made before the growth. The banned host could claim until the other two started.
- **Cause.** The count of managers went back with that machine, in its `cluster.toml` and in its policy. It took itself for a lone manager, and new memory believed it. `model/quorum.pml` has a fixed N, and so cannot show this.
- **Fix.** A device that starts waits while the policy's N is less than a majority of the managers in its own file. Managers that start with an old N become ready only when all N of them have it. So if N is a majority, a majority has gone back, which no quorum survives.
- **Tests.** `Quorum.AMinorityThatGoesBackToWhenItWasAllOfThePoolAdmitsNobody`, and `test_a_ban_holds_when_the_first_manager_goes_back_to_before_the_pool_had_three`.

Only the device's machine can tell this start from one before the growth:

| Option | Verdict |
|---|---|
| The policy's N must equal the file's | A device with an old file would wait after any change of N |
| R answers, by the file's N | From one manager to two, R stays 1 |
| The device keeps N beside its log | It needs no copy of a file. But a growth would have to wait for every device's disk, which nothing else does. Not built |
| **A majority by the file's N** | Chosen. Going from three managers to two needs no new file there |

**Cost.** The runbook now copies the file to the devices' machines too. One that never got it is not protected, and one that restarts during a growth from one manager waits for its end.
