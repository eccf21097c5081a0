# The simulation judged a refusal by a later step

**Found by** 200,000 seeds. Seed 49525 said that a host with no quota was refused for it, and 65800 that 2 blocks were refused while 450 were free.

**Cause.** The check was wrong. An insert that waits ends with [its latest refusal](waiting-insert-forgets-its-refusal.md), as any claim that waits does. The simulation judged that answer
by the state during the insert's last step, in which nothing was refused: it timed out. In the first seed the quota had since been lifted and the host fenced. In the second, the worker had just evicted a large claim.

**Fix.** When a step times out and repeats a refusal, that is judged from the start of the latest step that was refused. A plain claim that waits is judged from the start of its call, which is no later.
Every other step is judged as before. The insert now says which steps those are. Both seeds are in `failed_seeds.txt`. They passed, on the code on which they had failed, with a first form that took any step at the deadline for one.

**Wrong guesses.** That a hopeless claim had marked the free blocks, and that a dead manager's share still bound.
