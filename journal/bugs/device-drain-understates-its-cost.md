# A device's drain understated its cost

- **Found by** a model that tested the new counts.
- **How it showed.** With two caches and room for half, the drain cost about 950 values and reported 115 to 463.
- **Cause.** One cache's moves make the managers ask the other for blocks. That one cannot tell such a request from any other shortage, and reports nothing.
- **Fix.** A keeper that is asked for blocks in a shortage reports those values before it releases them, and the command adds up what was reported while it ran. The script then said 937 for 937.
- **Cost.** A round trip for each such request, or 250 ms if a device has just stalled. A shortage that would have come without the drain counts too. A cache can still be asked once more just after the command has ended, which no command then tells.
- **What failed.** At first the keeper read the devices for 250 ms, to see whether one drains. With its threads stalled at random, one run in 18 then counted nothing. With no reading at all, a model that tested it had a lowered quota's evictions counted. The keeper now reads, and counts unless no device drains or its host is above its quota.
- **Test.** `test_a_devices_drain_counts_what_other_caches_give_up_for_it`, and the long `test_a_devices_drain_does_not_count_what_a_lowered_quota_costs`.
