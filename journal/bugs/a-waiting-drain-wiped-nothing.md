# A drain that waited wiped no deleted value

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** 20 s after a clear, all 300 values could be read by address on a host whose heir was paused.
- **Cause.** A leaving host left all wiping to its parcels.
- **Fix.** It does so only while a parcel is being made ready.
- **Tests.** `test_a_drain_wipes_deleted_values_while_it_waits`.
- **Cost.** Nothing.
