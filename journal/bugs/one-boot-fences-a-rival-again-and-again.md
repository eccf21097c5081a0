# One boot fenced a rival again and again

- **Found by** seed 1499 of the simulation, in the narrow build.
- **How it showed.** Two machines started with one head while its incarnations had wrapped, so each attach had to wait for a sweep. One machine fenced the other three times.
- **Cause.** An agent whose attach must wait fences its predecessor by itself. That did not count as its turn, so each time that the other won the race after the sweep, it fenced that too. The code was the same in 0.5.0; other changes led this seed there.
- **Fix.** Whoever attaches after that fence is a rival, and is left alone while it beats.
- **Cost.** If a dead predecessor's late attach wins that race, the host waits for its silence. An agent that restarts while it waits forgets the fence, and can make one more.
- **Test.** That seed, which fails without the fix.
