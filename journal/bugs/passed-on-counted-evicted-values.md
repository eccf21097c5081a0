# "Passed on" counted values that an heir then evicted

- **Found by** a seeded test that a model wrote.
- **How it showed.** A small, cold value took an heir's free room, and then made way for a large, hot one. Both counted as passed on. In one run of two overlapping drains, 26 of 42 were gone.
- **Cause.** The count was the sum of the receipts.
- **Fix.** At the end the holder asks each heir how many it has evicted, and counts those as dropped for lack of room.
- **Cost.** A round trip, and 16 bytes of the heir's memory for each value until then. An heir of 0.5.0 gives no number, nor does one that is silent for 5 s just then.
- **Not chosen.** Sparing such values would make the count true too, but keep the cold at the cost of the hot.
- **Test.** `test_a_value_that_its_heir_evicts_for_a_hotter_one_counts_as_dropped`.
