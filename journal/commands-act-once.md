# A command acts once

**Problem.** Commands pursued their setting until the pool agreed with them. One that waited for a device [lifted a later ban](bugs/command-acts-twice.md),
and a fence [fenced twice](bugs/one-fence-fences-twice.md). The same retry had forced out a fix for distant links, in the simulation's seed 14198.

| Option | Outcome |
|---|---|
| Retry only until the word has been in force | A command cannot know that: a CAS whose reply was lost may have acted |
| One counter, and end when outranked | Mends unbans and quotas. A ban still acts twice, since it acts at once and reserves its counter afterwards |
| Also end if, after acting at once, another value shows under any higher word | A ban would give way to an *earlier* unban that a returning disk brings |
| As that, but only under a counter that a caught-up device did not know when the ban acted | Chosen |

The check runs after each reading and before any write, and each write is conditional on that reading. A rival with the same value replaces nothing, so two bans both exit with 0.

Two opposed commands used up to 10 counters and a random back-off. They now use 2, and the back-off is gone.

**Cost.** The loser exits with 1. So may a ban that read only a device that was cut off, when an earlier unban shows up. It says that it was replaced.
