# A live claim's permit failed in a worker that had yet to read its grant

- **Found by** a model that paused a worker while the pool changed.
- **How it showed.** After a device's reboot, a fence or `device add`, the woken worker's first access with a new claim's permit was `Fenced`, `Unavailable` or a `ValueError`, in 13 of 21 tries.
- **Cause.** The call raced the thread that reads the agent's socket, and judged the permit by the old grant. A permit does not show whether its memory is older or newer than the worker's.
- **Fix.** A permit that may be ahead of the grant waits up to 80 ms for the next, by the mechanism that already waited for a missing tenancy. Reading the socket first was rejected, since the agent enrols its workers one by one. A wait of 200 ms came first, but stale permits have always failed within 100.
- **Cost.** The first permit of each lost era is `Fenced` 80 ms later. One whose block lies past the pool is `Unavailable`, and no longer a bad argument.
- **Tests.** The last four of `OneDeviceBehind`.
