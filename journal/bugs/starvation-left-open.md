# Starvation that is left open

Found by models that tested room and refusals. Each is a refusal that loses nothing. The first two have [since been mended](../room-for-runs.md). The last has a test in `tests/room/test_open_room.py` that is expected to fail.

| How it shows | Cause | What a fix would need |
|---|---|---|
| A run of 512 blocks is refused after 25 s, in which a cache turned the pool over 167 times | Only listeners are asked to clear a run. A cache that only evicts renews its victims where they lie | Such workers would have to read requests and free the named victims, and the shares would have to keep that room for the run |
| An add of 8 blocks is refused for the quota, which the host's own cache fills | Wants are in workers' records, and an operator has none | A record for the operator, which is a change of format |
| With no manager, a claim of 200 is refused under an unused quota of 512 on four devices | Only the managers' key can move a part | Devices that vouch to each other. [That was tried](a-quota-needs-a-manager.md) |

For the run, workers that evict were made to read the defragmenter's requests, to free their victims in those places, and to claim there last. In a second try the waiting run also kept its share while it lacked only a run.
Either way it was still refused after 15 s, in four runs each with 7,000 to 310,000 inserts. The likely reason, by reading: the defragmenter names two places at a time, and the shares free enough for one, so the cache has to claim in them again.
A fix would have it keep to one place, and would leave that room idle until the cache has turned over, however long that takes.
