# Mending `cluster.toml` stopped the pool for 5 s a host

- **Found by** a model that tested the operator's tools.
- **How it showed.** Daemons had restarted from the stand-in while the file had a typo. Once it was mended, a pool of 16 hosts served nothing for 73 s.
- **Cause.** `up` stopped the stand-ins one by one, the device first. Each agent then waited for that device until it was killed.
- **Fix.** One routine now stops any set of daemons: managers, then agents, then devices, and those of a kind together. The end of a stand-in, a move, and daemons that leave `cluster.toml` all use it.
- **Cost.** None.
- **Test.** `tests/commands/test_up_endings.py`, `test_stand_ins_are_stopped_in_an_order_that_holds_up_none_of_them`.
