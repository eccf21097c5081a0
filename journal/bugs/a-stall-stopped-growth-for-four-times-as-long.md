# A stall stopped growth for four times as long

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** After a device was paused for 10 s, some workers with `evict=` did not grow for 40 s.
- **Cause.** `Growth` pauses for four times its last order or look, with no cap. An order on a silent device also counted as the one order that may be under way.
- **Fix.** The pause is at most 1 s. Orders on late devices count for nothing.
- **Test.** `StalledOrder.*`.
- **Cost.** A device whose round trip is over 250 ms is asked once a second, and no less often.
