# An old disk lifted a ban after a founding by a slow clock

- **Found by** a model that followed the other models' leads.
- **How it showed.** The pool began again on a device whose clock was a day behind. The disk from before then lifted a confirmed ban, and fenced a healthy host.
- **Cause.** Foundings were ordered by the devices' clocks alone.
- **Fix.** A complete change reached every device. So if all devices answer and those that serve have one founding, any other is older. The clocks still decide while a device is away.
- **Cost.** None.
- **Test.** `ReturningDisk.UndoesNoneIfItsFoundingWasByALaterClock`.
