# A host can get its earlier value from its heir (open)

**Found** by a model that mended the other ways to an earlier value. A host sets a key and leaves. It sets the key again with other bytes, and that set fails, or its value is evicted later. A get on that host then finds the first value at the heir.

**Cause.** A set erases no other host's copy, and a copy does not say which host set it. Keys that name their contents, as the manual asks, never meet this.

**Not fixed.** These were thought through, and none was built.

| Option | Why not yet |
|---|---|
| A set erases the copies with another digest at the holders that its hints name | It costs such a set a round trip, and takes values from hosts that set them themselves. A paused heir keeps its copy, and a failed set cannot say so |
| The same, for inherited copies only | An entry has no room for a mark, and a paused heir still keeps its copy |
| The host notes the digest that it last set for such a key, and rejects others | It needs no heir. But the notes must outlast the values and so need a bound, and they end with the host's index |

The last two together would leave only a paused heir beside a reboot.

**Test.** `test_a_host_does_not_get_its_earlier_value_from_its_heir`, an expected failure.
