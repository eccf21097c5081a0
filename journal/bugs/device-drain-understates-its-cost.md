# A device's drain understated its cost

- **Found by** a model that tested the new counts.
- **How it showed.** With two caches and room for half, the drain cost about 950 values and reported 115 to 463.
- **Cause.** One cache's moves make the managers ask the other for blocks. That one cannot tell such a request from any other shortage, and reports nothing.
- **Fix.** A keeper that is asked for blocks in a shortage reads the devices first. If any drains, it reports those values before it releases them. The script then said 937 for 937.
- **Cost.** A round trip for each such request, or 250 ms if a device has just stalled. A shortage that would have come without the drain counts too.
- **Test.** `test_a_devices_drain_counts_what_other_caches_give_up_for_it`.
