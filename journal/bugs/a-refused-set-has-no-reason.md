# A set that got no room left no word of why

- **Found by** a model that tested 0.5.0. `set` returned False, and neither log had a line.
- **Cause.** The keeper's reply has no reason, and it logged only claims that failed, not those that were refused.
- **Fix.** The keeper logs the value's size and the reason, once a minute for each reason.
- **Test.** `test_the_keepers_log_says_once_why_a_set_was_refused`.
