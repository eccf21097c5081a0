# What the redesigns of the known losses cost

`b028f475` and `4b3c3506` ran in turn, three times each, on one otherwise idle virtual machine of 32 cores. No change was timed alone.

The takes are `tests/speed/eight_workers.py eight`. The rest are medians of single calls from Python, on `tenure up --hosts 2 --devices 2 --size 8GiB --share-cache`, with 20,000 values of 200 bytes
or 3,000 of 700,001. Gets favour a few keys, and every value is compared. All times are in µs.

| | 0.5.1 | After |
|---|---|---|
| Take p99 | 381, 352, 306 | 347, 310, 282 |
| 200 bytes: a shared set | 35, 30, 32 | 32, 32, 34 |
| A get of the host's own | 8.1, 8.6, 8.1 | 6.3, 6.8, 6.8 |
| A get of another host's | 75, 79, 74 | 70, 78, 72 |
| A shared miss | 6.0, 6.5, 6.2 | 6.2, 6.1, 5.8 |
| A private set | 20, 23, 20 | 25, 18, 20 |
| 700,001 bytes: a shared set | 251, 247, 242 | 230, 200, 227 |
| A get of the host's own | 131, 176, 188 | 119, 184, 211 |
| A get of another host's | 293, 345, 318 | 302, 311, 317 |
| Claim, give, accept and release one block | 343, 219, 216 | 227, 253, 284 |
| The same with 500 | 298, 176, 233 | 225, 235, 259 |
| Seconds that the cores waited for their host | 1.7, 1.3, 0.2 | 1.7, 0.5, 0.1 |

Nothing was slower in all three pairs. Hand-overs and large gets of a host's own were in two. Not timed here: C and C++, and misses in a namespace that 0.5.1 used, which take a second round trip.

`eight-faults` kept every promise in both of its runs on `4b3c3506`. The first began as other work was ending, and its steady take p99 was 17.7 ms. The second had 364 µs, against 320 for one run of 0.5.1.
