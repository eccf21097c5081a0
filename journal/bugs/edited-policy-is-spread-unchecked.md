# A manager spread values from its file that no command would take

- **Found by** a model that tested the guards.
- **How it showed.** With `silence_ms` of 10, every host was fenced four times a second. A fence with no cause made every later command fail, even after the file was deleted.
- **Cause.** The file's numbers were checked only against their bits, and a setting on a device can only rise.
- **Fix.** A manager refuses a file with an unknown setting or such a value, and says how to go on. Values that a device already has are brought into range when they are used.
- **Cost.** None.
- **Test.** `Policy.RefusesWhatNoCommandWouldSet`. `Policy.SurvivesItsFile` now draws only values that commands can give.
