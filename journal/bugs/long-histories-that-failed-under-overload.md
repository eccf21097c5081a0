# Long histories that failed on overloaded cores

Each first failed at a load average of 100 or more on 32 cores, between `bcac18a` and `0c8111e`. They were run again with their tapes kept.

| Scenario | What failed | What it was |
|---|---|---|
| The brim, seed 63 | `last-blocks-granted` | [A share that outlasts its rivals](shares-outlast-their-rivals.md), which is **open**. It failed again, in 6 of 1,682 cases, and the first history in 58 of 2,473. The refusals that were read all name the worker's share |
| Inserts, seed 111 | `drops-make-room` | [A fault of the check](drop-of-a-lost-claim-is-judged.md). It failed again, and so was traced |
| Inserts, seed 112 | `inserts-pass-silent-devices`, once in 535 | **Not traced.** Its tapes were not kept, and two more runs under overload had no failure in 2,133 cases. A guess: a search that was stuck on the paused device held the share |
| Long silences over TCP | It never put `minorities-are-fenced` to the test | Stalls, as below. With 7% of the time stalled it was tested four times, and held |

All four cases of `minorities-are-fenced` come from one cut of 7 s. A fence is due after 5 s without stalls, and a status must then end 0.5 s before the cut does.
In the failed run the machine stalled for 21% of the time, which on average makes those 5 s into 6.3 s and leaves no time for a status. The longer cut of 13 s gives no case, since the others' late beats put its fence off to 13.2 s.

Likewise `drops-make-room` needs 1,000 claims of one worker, and a run that stalled for 26% of the time had none with so many. So these scenarios need a machine that is not overloaded.
