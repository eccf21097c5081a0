# A time with a space made a shutdown lose all values

- **Who.** Found by a model that tested 0.6.0 on an emulated machine.
- **How it showed.** With `TENURE_LEAVE_WITHIN="2 min"`, the unit's command failed, and nothing was passed on.
- **Cause.** The variable was not quoted.
- **Fix.** It is.
- **Tests.** `test_the_unit_passes_a_time_with_a_space_as_one_word`, which runs the unit's command line with stand-ins. It was not run under systemd again.
- **Cost.** Nothing.
