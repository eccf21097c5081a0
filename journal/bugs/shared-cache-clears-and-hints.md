# Cleared values came back, and sets stayed unfound

A tester found these within minutes of the pool-wide cache's first version.

| What happened | Cause | Fix |
|---|---|---|
| A host that lacked the newest device cleared. When device 0 stalled later, 32 of 60 cleared values hit | A clear counted only the devices in its own grant. Reading the first device was thought to cover that | It also loads the pool's count of devices, and fails if it knows fewer |
| Device 0 was restored to before a clear, and a new process hit all 20 values | Any one device's epoch was trusted | A restore breaks connections, so all devices are compared after any connection opens. Zeroing a restored device's epochs would have covered only restores that are noticed |
| Half of the values that were set while a device stalled were missed by other hosts, 40 s later | The hint was dropped, and the keeper's connection had not broken | The setter marks the device in the index, and the keeper publishes its hints again |
| Sets under a keeper of 0.4.0 succeeded, and no other host hit | That keeper answers no letters | Opening a shared cache fails, and says what to do |

A second tester found three more.

| What happened | Cause | Fix |
|---|---|---|
| A device was added, and the old one drained and removed. An idle namespace lost all its values | Only calls spread an epoch, so it went with the old device | Keepers pass on their namespaces' epochs whenever they publish hints again. They make none, or a silent device would clear an idle namespace |
| A pool's only device was restored to under 250 ms before a clear, and the cleared value hit for good, in 4 of 10 tries | No counted request followed the clear. Even if the clearer was fenced, the old epoch stood | A clear ends with a counted request. A device that fences a member for a lost past raises all its epochs. Zeroing them would let a second restored device bring the old ones back |
| A host that only gets took nothing from a drained one, once its keeper had restarted | The next keeper never heard of a shared namespace | The hello says so |

A `delete` that went by the hint has [its own page](a-shared-delete-trusts-a-missing-hint.md).
