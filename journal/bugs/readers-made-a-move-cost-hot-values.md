# Reading values as they moved cost hot values, and gets missed

**Found** by a tester, in plain use, before any release had it. A cache was asked for 41 blocks while its 256 hot values were read nonstop. In 14 rounds of 16 it lost 4 to 77 of them, and in 3 of 8 some gets missed values that were there.

**Cause.** The old copy of a moved value stays until its readers have finished. So a move freed no block at once, the keeper took that for failure, and it paid with whole blocks. That included blocks which were still being read. A get whose load was rejected then did not look for the new copy.

**Fix.** The keeper waits up to 0.1 s for such readers. It counts blocks that come free for any reason against its debt, and each one gives it another 0.2 s. A get looks again if its entry was withdrawn.

**What failed first.** Moving again at once, instead of waiting, still lost 8 values in most rounds. Probably the room of the old copies did not yet count as gaps, so the last block seemed impossible to empty.

**Still open.** If moving frees no block for 0.2 s, as on a link of 1 Gbit/s, the debt is paid twice: 61 blocks cost values worth 92 to 98, a quarter of the hot ones among them. Waiting longer would make the managers take the keeper for one that does not pay.
