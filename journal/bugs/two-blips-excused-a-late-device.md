# Two blips excused half a second's wait for a paused device

- **Found by** a model that reviewed the changes to checks.
- **How it showed.** In the history check, any two stalls that spanned 0.5 s, even of 34 ms each, let `late-is-true` and `inserts-pass-silent-devices` allow 0.45 s more. The library waits about 0.1 s there.
- **Cause.** The check asked only how far apart the slow replies were, and not how slow.
- **Fix.** It allows three times the second longest, as the library does, and still at most 0.45 s. [Restarts](restarts-count-as-congestion.md) earn nothing.
- **Cost.** None.
- **Tests.** The stories `two_blips_are_no_slow_link` and `insert_waits_longer_only_on_a_slow_link` in `test_checker.py`.
