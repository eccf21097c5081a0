# The benchmark called a rebooted host healthy

- **Found by.** A model, testing 0.5.0.
- **How it showed.** A reboot beside a waiting device ended in a late fence for silence, which failed the run.
- **Cause.** A reboot excused a late fence only if its cause was `reattached`.
- **Fix.** It also excuses the fence of an incarnation that was seen live before the kill. Excusing any first fence would hide a later incarnation's.
- **Test.** `Fences.ARebootExplainsALateSilenceOnlyOfTheIncarnationThatItKilled`.
