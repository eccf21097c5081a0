# A device's drain misjudged which added device was still to come

- **Found by** two models, which tested the fix that makes a drain wait for an added device.
- **How it showed.** With another device down, the drain never asked for a block, though the added one had started. With two added and only the second running, it asked at once, and values were dropped.
- **Cause.** It judged by the outcome of its first order, which it renewed only once every device answered. And it took the pool's count of devices for proof that all below it had answered.
- **Fix.** It looks again while it holds off, and goes by whether the policy names a server for the device.
- **Cost.** One more status for each look while it holds off.
- **Test.** `test_a_drain_asks_once_every_added_device_has_answered_though_another_is_down`.
