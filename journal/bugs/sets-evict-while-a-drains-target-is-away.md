# Sets evict while one device drains and the only other is away

- **Found by** a model that tested drains beside restarts.
- **How it showed.** In a pool that was 2% used, device 0 was drained while device 1 was down for 3 s. Each set then evicted an old value, and the drain reported no loss. So does 0.5.0.
- **Why it stands.** A device that has been silent for 500 ms counts as full, and the other grants nothing. So the cache may not grow, and a set takes the place of its oldest value, as in any full pool. The drain itself drops nothing, and counts only its own losses.
- **Not tried.** Sets could fail instead while any device is away. Beside a dead device, a full cache would then take no new value until an operator had removed that.
- **Since.** [A later fix](sets-evicted-while-an-added-device-arrived.md) makes such sets fail instead, but only while the cache has blocks on the drained device. In a tester's run 701 of 701 failed for as long as the other device was off, and the old values stayed.
