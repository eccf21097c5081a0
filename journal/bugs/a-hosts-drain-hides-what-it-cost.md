# A host's drain did not say that its shared values were lost

- **Found by** a model.
- **How it shows.** No other member listens or has room. The keeper drops the values, and `tenure host drain` ends as if they had been passed on.
- **Cause.** The command sees only the devices' counts of blocks. The keeper's log, and its agent's count of evictions for `asked_back`, are all that tell.
- **Fix.** The keeper stores its counts at the end of its slot's name on each device, before it releases the blocks, and both `drain` commands print them. The exit code still says only whether anything is held. Devices of 0.5.0 take no counts. A region of their own would have changed the memory's layout, and a way through the agent could not be ordered before the release.
- **Test.** `tests/cache/test_drain_costs.py`.
