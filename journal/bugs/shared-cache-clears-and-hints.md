# Cleared values came back, and sets stayed unfound

A tester found these within minutes of the pool-wide cache's first version.

| What happened | Cause | Fix |
|---|---|---|
| A host that lacked the newest device cleared. When device 0 stalled later, 32 of 60 cleared values hit | A clear counted only the devices in its own grant. Reading the first device was thought to cover that | It also loads the pool's count of devices, and fails if it knows fewer |
| Device 0 was restored to before a clear, and a new process hit all 20 values | Any one device's epoch was trusted | A restore breaks connections, so all devices are compared after any connection opens. Zeroing a restored device's epochs would have covered only restores that are noticed |
| Half of the values that were set while a device stalled were missed by other hosts, 40 s later | The hint was dropped, and the keeper's connection had not broken | The setter marks the device in the index, and the keeper publishes its hints again |
| Sets under a keeper of 0.4.0 succeeded, and no other host hit | That keeper answers no letters | Opening a shared cache fails, and says what to do |

**Still so:** a `delete` goes by the hint. Just after a device has lost its memory there is none, so it returns `False`, and the value is found again once its keeper has published it. [A plain restart does it too](a-shared-delete-trusts-a-missing-hint.md).
Asking every member would not end that, since a keeper that is reconnecting cannot be told from a host that has none.
