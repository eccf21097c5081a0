# What the cache does about silence, damage and values that cannot fit

Each of these lost a warm cache while the bytes in the pool were intact. `tests/cache/test_cache_upkeep.py` has the cases.

## A silent device

The keeper gave up a device's values after 10 s of silence, if another device granted claims. A pause of 13 s cost 200 of 200 values.
Giving up gained nothing: silent blocks already count towards no limit, and a device that is removed or has lost its memory says so by a fence.
So the timer went, and no longer one took its place.

That was not enough. In a full cache, sets evicted the silent device's values first, because nobody can read them and so they are the oldest.
That frees no usable byte. The order of eviction now leaves them out until the device answers.

A restart of the keeper lost them too, since each give and accept had 3 s.

| Option | Why not, or why |
|---|---|
| The next keeper serves at once, and accepts in the background | Gets would go on, but the store would need a fourth kind of block, held by nobody, whose values `exists` must hide |
| One long timeout | After a fence the offers are gone, and the next keeper would wait it out in vain |
| Wait up to 30 s, but only while a read with an old permit goes unanswered | Chosen. A device that answers rejects that read at once. The price is that the whole cache misses during the wait |

## A damaged index

Every user can write to the index, and the keeper trusted it. A chain that loops made it spin, and a wild block number made it crash.

| Option | Why not, or why |
|---|---|
| Check the whole file when a keeper starts | It misses damage while one serves |
| A private copy in the keeper | Twice the 64 bytes for each value |
| Bound each loop, check each number where it is used, and start empty at the first contradiction | Chosen. It adds no pass and no format |

Damage that contradicts nothing, such as a piece moved into free space, is not found. Finding it takes a checksum in each entry, and so a new version.

A truncated file ends every process that touches its mapping with `SIGBUS`. Only a memfd can be sealed, and that has no name by which a
user or the next keeper could open it. An `fstat` before each call leaves the time during the call. So the library handles the signal, and
maps zeros in the index's place. Zeros have no magic number, so they read as a retired index, and no caller needed a new path.

## A value that cannot fit

The store already refused a value that is larger than its blocks, so the first guess, a quota, lost nothing. The loss came from backing memory:
the claim succeeds, the store fails, and the keeper released as many blocks as the value has. It now releases none for a value that is larger than all it holds.

## Growth

The cache stopped at the pool divided by its hosts, which wasted an idle pool and ignored weights. It now claims until it is refused, and then
asks again at most every 5 ms. Hosts of weights 3 and 1 come to hold 192 and 64 of 256 blocks. Only a request for an amount holds growth back:
a drain names blocks, and used to leave the cache at its size of that moment, which could be 0, for 60 s.

## The keeper's probe stays

`Claim::late()` does not replace the byte that the keeper reads four times a second. A device is late only while a request of that worker is
overdue, and an idle keeper sends one a second. Users also compare the length of a silence with their own timeouts, and `late()` gives neither that nor a fence.
