# With no manager, a quota's parts do not move

**It is open.** It is a refusal, and loses nothing. A model that tested room and refusals found it.

- **How it shows.** Under an unused quota of 512 blocks on four devices, a claim of 200 is refused. Claims of up to 128 are granted.
- **Cause.** A device knows only what the host holds there, and enforces its part. Only the managers' key can change that.
- **Test,** expected to fail: `test_with_no_manager_a_claim_that_fits_the_quota_is_granted`.

No rule within one device can mend it. To that device, a host that holds nothing elsewhere looks like one that has filled its other parts, and the host's word is no proof. So devices would have to tell each other.

## Tried: vouchers

In [the patch](a-quota-needs-a-manager/vouchers.patch) the worker carries their word, sealed with the root key, which no host has. The receiver seals its allotment as it stands. A giver lowers its own by what is unused, and seals that amount.
The receiver then raises its own, if that has not changed. So a voucher counts once, and a manager's round voids it. It took one new request and about 100 lines.

| On the simulated clock, four devices | Without vouchers | With them |
|---|---|---|
| No manager, claims of 200, 312 and 1 under a quota of 512 | The first is refused | Two granted, and the third rightly refused |
| No manager, two workers ask for 200 at once, three times. The parts then add up to | 512 | **456** |
| The quota falls to 256 while the host keeps moving single blocks. The command ends incomplete in | 0 of 20 runs | **13** |
| The same with one device away. The other parts still add up to over 256 in | 0 of 20 | **11** |

A void voucher has been paid for, and only a round gives that back. So with no manager a race, or a worker's death, shrinks the quota for good. A refund needs each device to keep its open vouchers.
And a host that can change its allotments can spoil every CAS that would lower them, so it can stay above a lower quota. Lowering would have to win without a CAS, also from managers and commands of 0.5.0.

It was left out: it trades a refusal while every manager is down for a quota that a host can defeat.

**A wrong guess.** A first test moved up to 200 blocks at a time, with longer pauses, and found the quota kept in all 80 runs.
