# Hosts that lacked different devices did not share

- **Found by** a model, from reading [an earlier fix](host-with-older-toml-escapes-its-share.md).
- **How it showed.** In a pool of four devices, a cache whose file names two had filled both. A host whose file names one held nothing after 10 s, where 1,024 blocks were its due.
- **Cause.** The pool was not full, and only hosts that lacked exactly the same devices were given a level of their own.
- **Fix.** A host's devices are shared among all who have no others, the smallest sets first. Files lack only the latest devices, so their sets lie within each other. The two hosts now hold 1,020 and 1,012.
- **Limit.** Cuts in the network can leave sets that only overlap. Those are not weighed, and promise 12 does not apply during a fault.
- **Test.** `ConfinedHost.SharesWithOneThatLacksFewerDevices`. `WaterLevelTest.ExpectedToFailSoDoHostsWhoseDevicesOnlyOverlap` shows the limit.
