# Greatest ages on a machine that stands still

**Problem.** Dates were by the host's monotonic clock, which stops while a virtual machine is paused. After a pause of 30 s, a tester (a model) got 100 of 100 values that were 35 s old, under a greatest age of 20 s.

| Option | Why not |
|---|---|
| `CLOCK_BOOTTIME`, or the wall clock | The first stops with a paused machine too, and the second may be set freely |
| Dates by the device's clock | Each memory has its own, and values move between devices. It also changes the format |
| The keeper alone compares the clocks | Its timers stood still too, so gets would hit for up to 0.65 s, and for good beside a paused keeper |
| **Whoever hears a device's time notes what the machine has lost** | Chosen |

Every reply and every ask carries the device's time already. Only a get that finds all its values on its own host heard none, so it asks for the time as it loads, if a value can expire. That adds a request and no round trip.

**A trap.** A device reads its clock once for a turn. If it is paused just then, it answers a later request with the earlier time, and its next answer looks like a pause of the host. So the keeper believes only two readings in a row.

**Cost.** Values age by the fastest of the clocks. A device whose clock leaps ahead makes them expire early.

**Shown** by setting a stopped device's clock two hours ahead, which is what such a host finds. The tester's script needs an emulated machine, and was not run again.
