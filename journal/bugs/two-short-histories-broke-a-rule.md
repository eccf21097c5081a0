# Two short histories broke a rule, once each

Both were at `124d61e3`, in one full run of the tests. Neither is mended, and neither cause is confirmed. To see how often they fail, the first ran 6 more times and the second 8, and neither did.

**`fitting-claim-granted`,** seed 13 with reserves, under ThreadSanitizer. A run of 205 blocks was rightly refused, but as `full`, where the two devices had 132 and 134 free and `fragmented` was due. That call took 250 ms, and those before it a few.
By reading, `DeviceChoice::is_spread` adds up only the devices that answer at that moment, so one that refuses and then stalls is left out. Counting every live device would be wrong for one that is dead. It should count those that have answered this order.

**`extent-arrives`,** seed 18 with managers that forget, under AddressSanitizer. Two extents stood for 2 s, until their device was wiped, and an accept took a later one meanwhile. Nobody else was granted their blocks in that time.
Two workers were making dozens of accepts with timeouts of up to 31 ms, and nearly all timed out. So the extents may have been won and put back again and again, for longer than `hiders` allows, or a put-back may have stalled.
The device's log would tell, but a failed history does not keep it.
