# A lone device that had lost its memory refused a first claim within the quota

**Found** by CI under TSan, once. With threads held up at random it failed once in 160 runs, and never in 160 of the code before agents attached sooner.

**Cause.** New memory starts closed to a host with a quota, and a manager opens it a few round trips after it begins to serve. With several devices a refused claim waits for that. With one it did not, since there are no parts to move.

**Fix.** It waits there too, if the worker holds nothing. A refusal of such a worker costs one more round trip.

**Not chosen.** Starting a lone device open. A manager would have to be sure that the pool has no other device, or the quota could be passed.
