# A device read a suspension's end by another device's clock

- **Found by** a model that tested the core of 0.5.0.
- **How it showed.** With one device's clock an hour off, an added device fenced a host during a suspension, or fenced nobody for an hour after it.
- **Cause.** Only the command dated the end, and only for the memory that it read.
- **Fix.** Whoever merges the policy dates it for any other, from the time that a dated device has left.
- **Cost.** None.
- **Missed at first.** A pool's only device that rebooted with another clock had none to be compared with, and kept the old end. Each manager now also keeps the end by its own steady clock.
  If all managers restart too, no clock has run through the outage, and only the wall's can say how long it was.
- **Tests.** `LaggingDevice.GetsASuspensionsEndByItsOwnClock`, and `Quorum.ASuspensionKeepsItsLengthThoughTheOnlyDeviceRebootsWithAnotherClock`.
