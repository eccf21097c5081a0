# A device read a suspension's end by another device's clock

- **Found by** a model that tested the core of 0.5.0.
- **How it showed.** With one device's clock an hour off, an added device fenced a host during a suspension, or fenced nobody for an hour after it.
- **Cause.** Only the command dated the end, and only for the memory that it read.
- **Fix.** Whoever merges the policy dates it for any other, from the time that a dated device has left.
- **Cost.** None. A pool's only device that reboots with another clock has nothing to compare with, and keeps the old end.
- **Tests.** `LaggingDevice.GetsASuspensionsEndByItsOwnClock`.
