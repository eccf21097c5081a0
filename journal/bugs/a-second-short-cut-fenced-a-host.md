# A second short cut fenced a host

**Found** by a model that tested 0.6.0, with real packet loss. A host was cut off for 1.3 s, and 2 s later for 2.4 s. It was fenced, in 6 tries of 6, though either cut alone cost nothing.

**Cause.** The first cut's long wait stretched the patience of the link for beats from 200 ms to 1 s, as if the path were slow. In the second cut it then dialled only once a second, while TCP had backed off on the other link.

**Fix.** That link's patience goes by its latest beat alone. The link for commands keeps its long memory, and still tells it of a slow path. A second cut that begins within one beat of the first one's end still meets the longer patience.

**Test.** `AgentOnASlowPath.BeatsAsSoonAfterACutAsEverOnceThePathIsQuickAgain`.
