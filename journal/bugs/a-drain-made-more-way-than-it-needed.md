# A full pool's drain dropped values and left their room free

- **Found by** two models, which tested and reviewed the change that lets the coldest blocks make way.
- **How it showed.** A host was drained together with one of its two devices. Of 768 values that fitted, 432 stayed. Separately, holding up the drained host's releases for 5 s cost three values in place of one.
- **Cause.** Each standstill tripled the blocks that make way, so the last step took all that was left. And the second in which freed blocks are to reach the heirs ran while their release was still under way.
- **Fix.** Past an eighth of what is left, a step adds only half to the way, and not even that if the last step let values through. A cap alone was not enough: beside another host's claims, 816 of 1,536 values that fitted stayed. The bequest's clock advances only as devices answer the keeper behind its releases.
- **Cost.** That drain keeps all 768, but takes about 70 s on a busy machine, which is more than the default `--wait`. Beside others' claims, the last step can still drop an eighth of the values in vain, or half as much as was claimed.
- **Test.** `Will.FillsTheRoomThoughHalfOfItsBlocksAreNone` and `test_a_full_pools_drain_drops_no_more_while_its_releases_are_held_up`.
