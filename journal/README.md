# Journal

Why Tenure is built as it is. Each page has one decision: the problem, the options with their numbers, and the wrong guesses.
Figures are those of the day, often from a busy machine; current ones are in [the performance page](../docs/performance.md).
A folder beside a page has the code that lost. `performance/` has the runs behind the published figures.

| Part | Pages |
|---|---|
| Claims | [Straight to the device](workers-go-straight-to-the-device.md), [placement by marks](placement-by-marks.md), its forerunners ([leases](placement.md), [the last blocks](the-last-blocks.md)), [lost replies](resolving-lost-replies.md), [hand-over](hand-over.md), [reserves](reserves.md), [who turns the loop](one-loop-many-threads.md), [cheap calls](cheap-calls.md), [a silent device](a-silent-device.md), [the transport](transport.md), [large writes](large-writes.md), [where the time goes](speed.md) |
| The device | [Locking](device-locking.md), [threads on demand](threads-on-demand.md), [saturation](saturation.md), [bounding clients](bounding-clients.md), [zeros for each new owner](logical-sanitizing.md), [the data path](data-path.md), [syncing the log, and the device's clock](log-sync-and-time.md), [staging the log](log-staging.md), [encoding the log](log-encoding.md) |
| Recovery | [No leader](no-leader.md), [the sweep](sweep.md), [waits that must end](waits-that-end.md), [fair shares](fair-shares.md), [merging the policy](policy-merge.md), [a quota over several devices](quota-shares.md), [a worker's sign of life](worker-liveness.md) |
| Python | [The GIL and the library](python-binding.md), [the cache](cache.md), [its index in shared memory](cache-index.md) |
| Operating | [A cluster's folder and ports](cluster-folder.md), [serving metrics](serving-metrics.md), [finding leaks](finding-leaks.md), [a device's service](device-service.md), [rotating keys](rotating-keys.md), [retiring a device](retiring-a-device.md) |
| Checking | [The simulation and the model](simulation.md), [the long runs of version 0.1.0](long-runs.md), [aimed faults](aimed-faults.md), [catching two holders](catching-two-holders.md), [judging from outside](history-check.md) |
| Measuring | [Scaling out](scale-out.md), [the load generator](a-lean-load-generator.md), [the baseline](baseline.md), [build time](build-time.md) |
