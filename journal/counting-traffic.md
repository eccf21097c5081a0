# Counting bytes, busy refusals and the cache's events

**Problem.** No metric counted bytes. The cache's hits had no namespace, its evictions no cause, and the live page showed neither. None of these choices was timed.

| Count | Where | Why not elsewhere |
|---|---|---|
| Bytes | The device, for each lane and head. Managers export them | Workers' counts would lack remote hits, workers of 0.4.0, and whatever follows a worker's last scrape. A device does not follow hosts' names |
| Refusals as busy | Workers, added up by their agent | Nothing reaches the device. A series for each worker and device would be 32,768 in a large pool |
| The cache's events | Its users and its keeper, added up by their agent | The index has no table of namespaces, and failed sets matter most while there is no index |

The keeper knows only a hash of each namespace. Users tell the agent which name has which hash, so the keeper's socket is unchanged.

The page gets the agents' totals by the leak check's route, through a device, and only while somebody looks. Pushing them would cost every pool all the time. The topic is in the question's id, so devices need no change.
An agent of 0.4.0 answers with its workers' blocks, which holds up their claims, so it is then left alone for 5 minutes.

The label is `cache_namespace`, since Kubernetes has a `namespace` of its own. The alert compares a hit rate with its own past, because a good one is 20% for chat and near 100% for weights.

The counts of [a worker that ends](bugs/counts-that-the-page-lost-or-merged.md) are kept. The values that go with a killed keeper count as no evictions.
