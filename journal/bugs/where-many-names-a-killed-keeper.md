# `where_many` named a killed keeper's host for hours

- **Found by** a model that used 0.5.1 as a router would.
- **How it showed.** 60 s after a keeper was killed and started again, `where_many` named its host for all 64 keys, of which none existed.
- **Cause.** It took a key's only hint at its word. Only the holder's keeper clears a hint, and one that starts empty knows of none. A clear of more values than a keeper notes would now leave such hints too.
- **Fix.** It asks the holder, as `exists` does.
- **Not chosen.** A new keeper could look through every bucket for its head, which is 8 MiB or more on each device at each start, and would not cover the clear.
- **Cost.** Three round trips in place of one for another host's values: see [the figures](../clear-by-asking.md#measured).
- **Test.** `test_where_many_does_not_name_a_host_whose_keeper_was_killed`.
