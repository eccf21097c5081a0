# An heir that had just booted forgot its values' ages

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** Values that had been idle for 24 s seemed 2 s old, so newer ones were evicted first.
- **Cause.** The index has times since the boot, with no sign.
- **Fix.** Earlier times are squeezed into the clock's first second, 4 ms to a nanosecond. A bias would have been exact, but programs of 0.6.0 write to the same index without one.
- **Tests.** `Adoption.KeepsAnAgeThatIsGreaterThanTheMachines`.
- **Cost.** Such times are exact to 4 ms, and reach back 46 days.
