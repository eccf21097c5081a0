# Drains gave up after 30 s of silence

- **Found by** a model, from reading.
- **How it showed.** A paused heir, or a device that was down for 40 s, cost a drain the values that waited for it. So did an heir that was busy with 15 other drains.
- **Cause.** A limit kept a device that is gone for good from holding a drain up. But both commands fail while a device is silent, so it gained the operator nothing.
- **Fix.** A drain waits until the device is back or removed, and for an heir as long as a device takes letters for it. After 30 s that heir's batch goes to the others. A repeated offer keeps its place in the heir's queue. The limit stays for failures with no such cause.
- **Cost.** A paused keeper holds up the drain of a host whose values have no other room, as a paused worker of that host does.
- **Tests.** `test_a_hosts_drain_outlasts_a_long_silence`, `test_a_devices_drain_outlasts_a_long_silence` and `test_a_hosts_drain_ends_once_a_dead_device_is_removed`.
