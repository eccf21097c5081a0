# A device read a suspension's end by another device's clock

- **Found by** a model that tested the core of 0.5.0.
- **How it showed.** With one device's clock an hour off, an added device fenced a host during a suspension, or fenced nobody for an hour after it.
- **Cause.** Only the command dated the end, and only for the memory that it read.
- **Fix.** Whoever merges the policy dates it for any other, from the time that a dated device has left.
- **Cost.** None.
- **Missed at first.** A pool's only device that rebooted with another clock had none to be compared with, and kept the old end. Each manager now also keeps the end by its own steady clock.
  If all managers restart too, no clock has run through the outage, and only the wall's can say how long it was.
- **Why that stays.** A manager could store the end by its own wall clock. Suppose that after such an outage the device's clock has gained an hour on the manager's. Either the outage was short and the device's clock jumped, or it took an hour and the manager's clock stood still.
  Every disk and both clocks read the same in the two cases, and a suspension of 15 minutes must go on in one and be over in the other. So any rule is wrong in one of them, and on one machine there is no second clock at all. The device's clock is kept, since its log stops it from going back, so a suspension that is over stays over.
  `Quorum.ExpectedToFailASuspensionKeepsItsLengthThoughAllRestartWithAnotherClock` shows it.
- **Tests.** `LaggingDevice.GetsASuspensionsEndByItsOwnClock`, and `Quorum.ASuspensionKeepsItsLengthThoughTheOnlyDeviceRebootsWithAnotherClock`.
