# After a budget was lowered, one insert evicted a whole cache

- **Found by** a model that tested devices' memory.
- **How it showed.** Another host's written blocks alone exceeded the new capacity. One `claim(1, evict=...)` ended all 212 of its worker's claims, and was refused.
- **Cause.** The worker counted its own blocks as possible room whatever others held, and a round that shed blocks past the capacity was never a setback.
- **Fix.** While a device's capacity is exceeded and nothing is free, the survey adds up what others hold there. A device on which the worker could regain nothing counts like one that drains.
- **Cost.** One more range in each survey, and one more load in that state. The first small insert may still end one victim.
- **Test.** `tests/room/test_evicting.py`, `test_inserts_evict_next_to_nothing_while_others_alone_exceed_a_lowered_capacity`.
