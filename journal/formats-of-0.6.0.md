# One change of each format for 0.6.0

**The problem.** Several redesigns of this release each need something new in the handshake, the policy or the memory. A pool of 0.5.1 must upgrade while it runs,
and each separate version would be one more migration to keep and to test. The handshake had two of its 16 feature bits left.

## The handshake

| Option | Verdict |
|---|---|
| Take more of the nonce for features | It has 16 random bytes left, and they are what makes a session's keys fresh |
| Reuse the bits of features that every peer now has | A peer of 0.5.1 would read them as the old features |
| Protocol version 2 | A client must choose before it knows the device, so it would dial twice during an upgrade |
| **Bit 4 says that each side's last message ends with all 64 bits** | Chosen. The proofs cover them, and it costs 16 bytes and no round trip |

| Bit | For |
|---|---|
| 16 | Clears that ask every keeper, and hosts that leave by giving their blocks |
| 17 | Members of the shared cache as settings of the policy |
| 18 | Counts of evicted values for each head |
| 19 | The annex has the ages of the shared cache's members. It was set aside for standing budgets, which need no bit |
| 20 | Queue times and news in replies |
| 21 | A worker's loads of data are answered unpacked on any link |
| 22 | 15 more clearings, which lie in the header's page |
| 23 | [Namespaces' rules](namespaces-rules.md), and the keepers' stakes in them |

## The policy

Version 3 has the members as settings, and the namespaces' rules as a list that may be absent. Versions 1 and 2 are read.

## The memory

It stays at version 4. The annex has 8 MiB, of which 0.5.1 uses the start and leaves the rest as zeros, so new regions follow the members and no address moves. Those [keep their word](membership-by-command.md).
They come in this order: the counts of evictions, the reports of ages, the namespaces' rules, the stakes. Zeros mean "never set" in each, so there is nothing to migrate.
A region that falls out of use keeps its place.

## The cache

The index stays readable as it is: 0.5.1's values must hit after the upgrade. Whatever is new in it takes bytes that 0.5.1 leaves as zeros.
