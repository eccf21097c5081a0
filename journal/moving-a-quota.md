# Moving a quota

A device enforces only its part of a quota, so the managers move the parts for a claim that fits none. They used to give all that was left to one device, chosen by its free
count. That could be a device with no run, one that the host lacked, or a full one on which a hopeless hand-over lay. Every other part then fell to what was held.

Now each recent want that fits the quota gets its own size, on a device where the host is attached. The other devices keep what they could still grant, scaled down only as far as
that needs. Parts that no claim could use, on full devices or those that the host lacks, go with the want. Without that, a cache of small claims would need a move for each claim.
After wants of two sizes, [all the rest goes to one device](bugs/large-claims-keep-waiting-for-their-quota.md).

The device now refuses renewals above a share. A host may rightly hold more than its usual part of one device, and such a cache would then have shrunk to that part.
So within the quota, a share never falls below what is held. The shares still add up to the quota at most.

One test expected the usual parts at the instant of a release. They now come back with the next round, within a second, and it waits for that.
