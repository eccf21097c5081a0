# `keys rotate` said to start managers that ran

- **Found by** a model that tested the commands.
- **How it showed.** Two managers' files lacked a device. The command rightly refused, but said to start them.
- **Cause.** It took each manager that was not ready for a device to be stopped.
- **Fix.** One that any device hears is called running, and `health` is named for the reason.
- **Test.** `test_a_rotation_does_not_say_to_start_a_manager_that_runs`.
