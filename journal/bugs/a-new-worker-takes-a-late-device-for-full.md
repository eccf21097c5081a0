# A new worker took a late device for a full one

- **Found by** a short history whose threads were held up at random. It broke `fitting-claim-granted`.
- **How it showed.** 0.3 s after it had begun to connect, the census was refused as `full` on one device's word alone.
- **Cause.** Connecting waited 200 ms for the slower devices, and no claim waits for a device that the worker has not joined. The manual promises 500 ms.
- **Fix.** Connecting waits as long as a claim would. While one of several devices is away, it takes 0.3 s longer.
- **Test:** `tests/room/test_late_devices.py`.
