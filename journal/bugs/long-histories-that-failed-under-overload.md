# Long histories that failed on overloaded cores

**Not traced,** and so not known to be faults of the product. Each ran at a load average of 100 or more on 32 cores, between `bcac18a` and `0c8111e`.

| Scenario | What failed | What is known |
|---|---|---|
| The brim, seed 63 | `last-blocks-granted` | Probably a share that outlasts its rivals, which the README lists |
| Inserts, seed 111 | `drops-make-room` | One more run passed, on the earlier code and the later, which proves little |
| Inserts, seed 112 | `inserts-pass-silent-devices`, once in 535 | A guess: a search that was stuck on the paused device held the share |
| Long silences over TCP | It never put `minorities-are-fenced` to the test | It broke no promise |

Of the 20 long histories that are not over shared memory, 18 passed at `0c8111e`. The others were the silences and [a refusal that the metrics missed](refusal-of-a-waiting-insert-is-not-counted.md).
