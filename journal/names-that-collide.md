# Telling apart two names with one id

**Problem.** A shared namespace was known by 40 bits of an unkeyed hash. A tester (a model) found two of LMCache's salts with one id in 3 s, and a clear of one emptied the other. Stored values must still hit after an upgrade, and programs of 0.6.0 run beside the new ones meanwhile.

| Option | Why not |
|---|---|
| An id of 64 bits | Programs of 0.6.0 know a shared id by its top 24 bits, and their clears would miss the new values. Two chosen names still collide after 2^32 hashes |
| Key the hash with a secret of the pool | Nobody can aim, but a million salts collide by chance. Every id changes |
| A registry of names on the devices | It needs agreement among devices that lose their memory, at every open |
| 64 more bits with each value | A third link for each value cuts a host from 8 to 5.6 million values |
| Refuse the second name | A tenant could then shut another out |
| **An owner for each id on each host, and an alias for the second name** | Chosen |

With no collision, every id, rule and letter is as in 0.6.0, beside a tag that it ignores. The store, limits, floors and capacities go by the host's own ids, and needed no change. The owners are entries of the index, because users and the agent clear without the keeper, and a second file could go missing.

**The first design was wrong.** It listed only the names that had collided. But a clear must also spare the owner on a host where the second name has never been, so every id needs its owner.

**Costs.** One entry of 64 bytes for each shared namespace on a host, and two walks of a bucket for each request for room. The command's clear asks each agent twice, since a question has room for 40 bits.

**What remains, only for names that collide, and only from an upgrade.** Values that a program of 0.6.0 has set have no tag, so a clear of either name erases them, and they follow the rules of the id's owner. A clear by such a program misses the values that have an alias.
