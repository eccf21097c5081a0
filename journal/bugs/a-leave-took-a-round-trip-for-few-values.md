# A leave took a round trip for every hundred values

- **Who.** Found by a model that tested 0.6.0 on separate machines.
- **How it showed.** 100,000 values took 10 s across 10 ms. Beside quotas, 2 million small values were copied at 3 MB/s, and 83% were lost at the deadline.
- **Cause.** Parcels went in turn, a manifest went 64 KiB at a time, hints 1,024 at a time and copies 256 at a time. For each 4,096 copies the giver sorted its whole index, and the heir looked at all that it had inherited.
- **Fix.** See [the design](../parcels-without-timers.md#round-trips).
- **Tests.** `test_the_parts_of_a_manifest_wait_for_no_answer_and_a_lost_one_is_repeated`. The times are in the design, since tests are not timed.
- **Cost.** An heir's answers to gets can wait behind 2 MiB of hints.
