# A former member's keeper held up every shared clear and delete

- **Cause.** It stayed on the devices' rolls, since its values hit again if it is let back in. But no letter reaches a non-member, so no erasure could succeed until somebody restarted it.
- **Fix.** An erasure that fails tells the devices, and they tell a non-member's keeper at its next probe, within 2 s. The keeper then does what the operator had to: it hands its blocks to a new worker, which is on no roll, and drops the shared values as it takes over. Private values stay.
- **Not chosen.**
  - Dropping them as soon as the membership ends. That needs no change to the devices, but one stale `share_cache = false` could empty the whole cache before anybody had mended it.
  - Leaving non-members out of the roll. A keeper that slept through the end and the return of its membership would bring cleared values back.
  - Letting erasures through to non-members. A device would have to read letters.
- **Left.** The first delete still answers `None`, and a paused keeper holds up all, as a member's does. One of 0.5.1 must be restarted.
- **Tests.** `test_a_former_members_keeper_holds_up_no_clear` and `test_a_former_member_holds_up_a_delete_until_its_keeper_has_dropped_its_values`.
