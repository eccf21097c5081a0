# A full pool's drain dropped values and left their room free

- **Found by** two models, which tested and reviewed the change that lets the coldest blocks make way.
- **How it showed.** A host was drained together with one of its two devices. Of 768 values that fitted, 432 stayed. Separately, holding up the drained host's releases for 5 s cost three values in place of one.
- **Cause.** Each standstill tripled the blocks that make way, so the last step took all that was left. And the second in which freed blocks are to reach the heirs ran while their release was still under way.
- **Fix.** Past an eighth of what is left, a step adds only half to the way, and not even that if the last step let values through. A cap alone was not enough: beside another host's claims, 816 of 1,536 values that fitted stayed. The bequest's clock advances only as devices answer the keeper behind its releases.
- **Cost.** That drain keeps all 768, but takes about 70 s on a busy machine, which is more than the default `--wait`. Beside others' claims, the last step can still drop an eighth of the values in vain, or half as much as was claimed.
- **Test.** `Will.FillsTheRoomThoughHalfOfItsBlocksAreNone` and `test_a_full_pools_drain_drops_no_more_while_its_releases_are_held_up`.
- **Open.** That last step. The holder cannot know how many more blocks others will take, and a value must be dropped before its block can show that. The expected failure is `Will.DropsNoMoreThanAnotherHostClaims`.
- **Tried, and not kept.** No step above a 32nd of the host's blocks. That shrinks the excess but leaves some, and every standstill costs seconds. These are from `will_test.cc`, whose clock also counts its failed copies:

| Blocks | Claimed by another host | Lost, as it is | With the cap | Seconds, as it is | With the cap |
|---|---|---|---|---|---|
| 96 | 32 | 39 | 35 | 93 | 185 |
| 192 | 64 | 87 | 68 | 78 | 121 |
| 288 | 96 | 120 | 105 | 68 | 113 |
| 1,024 | 341 | 403 | 370 | 64 | 89 |
| 144 | All | 144 | 144 | 130 | 582 |
