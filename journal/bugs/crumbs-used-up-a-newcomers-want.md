# Crumbs on three devices used up a newcomer's want

**Found** by the simulation, in one seed of 8,000. A host joined a full pool with claims of 13 blocks that wait, one after another. After 3 s it had 364 blocks, and promise 12 says 640.

**Cause.** It was granted exactly one claim every 100 ms. At that pace its want is 39 blocks, so the managers kept 52 free. But each device can have 12 free that are no use to it, and one device had only 12 in all. Such crumbs came on top of a want only once they exceeded three claims, which three devices never reach.
So what was left sufficed for one claim, and the want, which follows the pace, never rose.

**Fix.** For a claim of up to 16 blocks, crumbs beyond one claim's worth come on top of the want. In that seed the host then has 689 blocks after 1.25 s. The test is in `crumbs_test.cc`.

**What lost.** Adding all crumbs, which is two lines shorter. `ConfinedHost.GetsItsShareFromAnIdleCache` then ended at 856 blocks of 1,024, against 980, and needs 922. In both runs the idle cache had paid a part of its debt on the device that the confined host lacks, and it never moves blocks afterwards. That is not mended.
