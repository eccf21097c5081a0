# A drain dropped all its values if other hosts took the blocks that it freed

- **Found by** a model that tested the hand-over.
- **How it showed.** Beside a growing cache in a full pool, an empty heir got no block, and hot values were dropped with the rest.
- **Cause.** [An heir's claims state no demand](heirs-make-other-hosts-evict.md), so they lose to any that do.
- **Fix.** The holder compares the blocks that it has freed with the bytes that heirs have stored in free room. If a value's worth is missing at a standstill, its offers let heirs demand their fair shares, and it waits 3 s for those. What still does not fit evicts older values.
- **Cost.** Such a drain takes about half a minute. Hosts above their shares are asked for blocks, as for any set. That includes the heir, whose share grows only as the holder's blocks come free: it gave up two of its first five blocks in one trial, and so a hot value.
- **Test.** `Will.KeepsTheHotValuesThoughOthersTakeEveryBlockThatItFrees`, and the long `test_the_hot_values_stay_though_another_host_takes_the_blocks_that_a_drain_frees`.
